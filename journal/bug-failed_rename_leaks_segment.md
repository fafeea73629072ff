# Bug: failed_rename_leaks_segment

Found by a model tester of the running system.

**Symptom.** A segment whose rename to a spare fails with ENOSPC stays on the disk until a restart.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/storage.patch` has its analysis and any attempted fix, which has
not passed the full tests.

**Test.** `tests/known_bugs/scripts/failed_rename_leaks_segment.py` is expected to fail.
