# Bug: flush_uses_stale_failure

Found by a model tester of the running system.

**Symptom.** `flush` succeeds without the commit on a reachable node, because it reuses a failure from before the call.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/storage.patch` has its analysis and any attempted fix, which has
not passed the full tests.

**Test.** `tests/known_bugs/scripts/flush_uses_stale_failure.py` is expected to fail.
