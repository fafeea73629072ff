# Bug: lost_index_undoes_repair

Found by a model tester of the running system.

**Symptom.** After a completed repair, one damaged index file discards the log and the signing state.

**Fix.** None yet; the bug is open.

**Test.** `tests/known_bugs/scripts/lost_index_undoes_repair.py` is expected to fail.
