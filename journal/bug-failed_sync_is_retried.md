# Bug: failed_sync_is_retried

Found by a model tester of the running system.

**Symptom.** A failed sync of a snapshot does not stop the node, which retries without end.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/storage.patch` has its analysis and any attempted fix, which has
not passed the full tests.

**Test.** `tests/known_bugs/scripts/failed_sync_is_retried.py` is expected to fail.
