# Bug: clearance_outlives_receipt

Found by a model tester of the running system.

**Symptom.** A message that waits for a requirement keeps its clearance forever, and is sent after its number has a receipt.

**Fix.** None yet; the bug is open.

**Test.** `tests/known_bugs/scripts/clearance_outlives_receipt.py` is expected to fail.
