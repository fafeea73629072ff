# Bug: truncated_segment_stops_node

Found by a model tester of the running system.

**Symptom.** With direct_io, a truncated segment is repaired, and stops the node when its file is reused.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/storage.patch` has its analysis and any attempted fix, which has
not passed the full tests.

**Test.** `tests/known_bugs/scripts/truncated_segment_stops_node.py` is expected to fail.
