# Bug: announcement_voids_receipt

Found by a model tester of the documented limits.

**Symptom.** A node issued a receipt, lost its disk, announced its recovery and stopped. The connected quorum did not deliver
the message until that recovery finished.

**Cause.** After an announcement a new ack is no vote, and a node repeats only its newest ack.

**Fix.** None yet; the bug is open. The remedy is that of [orphaned_message](bug-orphaned_message.md).

**Test.** `tests/known_bugs/scripts/announcement_voids_receipt.py` is expected to fail.
