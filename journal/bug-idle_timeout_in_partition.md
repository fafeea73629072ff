# Bug: idle_timeout_in_partition

Found by a model tester of the running system.

**Symptom.** A node that receives nothing from its peers keeps confirming that it is current.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/leases-and-freshness.patch` has its analysis and any attempted
fix, which has not passed the full tests.

**Test.** `tests/known_bugs/scripts/idle_timeout_in_partition.py` is expected to fail.
