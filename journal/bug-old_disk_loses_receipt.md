# Bug: old_disk_loses_receipt

Found by a model tester of the documented limits.

**Symptom.** A node started from an old disk without `--restored`, issued a receipt, and started from that disk again. The
message was never delivered.

**Cause.** Only the disk that was rolled back had the certificate.

**Fix.** None yet; the bug is open. The remedy is that of [orphaned_message](bug-orphaned_message.md).

**Test.** `tests/known_bugs/scripts/old_disk_loses_receipt.py` is expected to fail.
