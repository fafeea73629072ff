# Bug: old_disk_loses_receipt

Found by a model tester of the documented limits.

**Symptom.** A node started from an old disk without `--restored`, issued a receipt, and started from that disk again. The
message was never delivered.

**Cause.** Only the disk that was rolled back had the certificate.

**Fix.** Rule B9; [confirmation](../decisions/confirmation.md) has the design and the cost. A receipt now means that q nodes hold the
certificate.

**Test.** `b9_receipt_needs_reports_of_a_quorum_and_a_durable_confirmation`.
