# Bug: skipped_number_too_old

Found by a model tester of the running system.

**Symptom.** TOO_OLD_TO_COMPARE ("delivered and deleted") for a message that is never delivered.

**Fix.** None yet; the bug is open.

**Test.** `tests/known_bugs/scripts/skipped_number_too_old.py` is expected to fail.
