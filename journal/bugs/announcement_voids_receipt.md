# Bug: announcement_voids_receipt

Found by a model tester of the documented limits.

**Symptom.** A node issued a receipt, lost its disk, announced its recovery and stopped. The connected quorum did not deliver
the message until that recovery finished.

**Cause.** After an announcement a new ack is no vote, and a node repeats only its newest ack.

**Fix.** Rule B9; [confirmation](../decisions/confirmation.md) has the design and the cost. A receipt now means that q nodes hold the
certificate, so no vote has to be repeated.

**Test.** `b9_receipt_needs_reports_of_a_quorum_and_a_durable_confirmation` and
`b9_recovery_fetches_a_shown_message_from_its_only_honest_holder`.
