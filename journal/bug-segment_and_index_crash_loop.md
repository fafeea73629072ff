# Bug: segment_and_index_crash_loop

Found by a model tester of the running system.

**Symptom.** One bit in a segment and one in its index stop the node at every start.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/storage.patch` has its analysis and any attempted fix, which has
not passed the full tests.

**Test.** `tests/known_bugs/scripts/segment_and_index_crash_loop.py` is expected to fail.
