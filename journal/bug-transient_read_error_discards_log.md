# Bug: transient_read_error_discards_log

Found by a model tester of the running system.

**Symptom.** A temporary read error makes a start discard an intact log.

**Fix.** None yet; the bug is open.

**Test.** `tests/known_bugs/scripts/transient_read_error_discards_log.py` is expected to fail.
