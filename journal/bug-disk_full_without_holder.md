# Bug: disk_full_without_holder

Found by a model tester of the running system.

**Symptom.** Just after a holder returns, DISK_FULL names no holder, and advises freeing file system space.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/storage.patch` has its analysis and any attempted fix, which has
not passed the full tests.

**Test.** `tests/known_bugs/scripts/disk_full_without_holder.py` is expected to fail.
