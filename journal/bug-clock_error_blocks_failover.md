# Bug: clock_error_blocks_failover

Found by a model tester of the running system.

**Symptom.** After a corrected clock error, no running unnamed producer can fail over to that node.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/leases-and-freshness.patch` has its analysis and any attempted
fix, which has not passed the full tests.

**Test.** `tests/known_bugs/scripts/clock_error_blocks_failover.py` is expected to fail.
