# Bug: existing_producer_hits_limit

Found by a model tester of the running system.

**Symptom.** The producer limit refuses an existing named producer after a failover.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/storage.patch` has its analysis and any attempted fix, which has
not passed the full tests.

**Test.** `tests/known_bugs/scripts/existing_producer_hits_limit.py` is expected to fail.
