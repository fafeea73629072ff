# Bug: lost_segment_blocks_deletion

Found by a model tester of the running system.

**Symptom.** One lost segment of stable messages stops deletion for good, and the node stays full.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/storage.patch` has its analysis and any attempted fix, which has
not passed the full tests.

**Test.** `tests/known_bugs/scripts/lost_segment_blocks_deletion.py` is expected to fail.
