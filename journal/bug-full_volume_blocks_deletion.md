# Bug: full_volume_blocks_deletion

Found by a model tester of the running system.

**Symptom.** Another program fills a node's volume while node 3 holds its data. After node 3 has caught up, everything is
stable, but the node deletes nothing and stays full.

**Fix.** None yet; the bug is open.

**Test.** `tests/known_bugs/scripts/full_volume_blocks_deletion.py` is expected to fail.
