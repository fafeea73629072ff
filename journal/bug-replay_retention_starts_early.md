# Bug: replay_retention_starts_early

Found by a model tester of the running system.

**Symptom.** replay_retention counts from when a segment was written, not from when its messages became stable.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/storage.patch` has its analysis and any attempted fix, which has
not passed the full tests.

**Test.** `tests/known_bugs/scripts/replay_retention_starts_early.py` is expected to fail.
