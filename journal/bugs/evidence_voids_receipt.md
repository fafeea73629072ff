# Bug: evidence_voids_receipt

Found by a model tester of the core.

**Symptom.** A node issued a receipt for its sibling's message and stopped. Evidence against the sibling then arrived, and five
honest nodes that had acked the message did not deliver it.

**Cause.** An ack that lists a chain as forked is no vote, even for the tip that its signer had voted for before.

**Fix.** Rule B9; [confirmation](../decisions/confirmation.md) has the design and the cost. A duplicate receipt waits for the reports too,
and evidence does not void a stored certificate.

**Test.** `b9_retry_is_compared_only_after_the_reports_also_after_a_restart`.
