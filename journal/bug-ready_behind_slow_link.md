# Bug: ready_behind_slow_link

Found by a model tester of the running system.

**Symptom.** A node behind queueing links stays ready however far it is behind.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/leases-and-freshness.patch` has its analysis and any attempted
fix, which has not passed the full tests.

**Test.** `tests/known_bugs/scripts/ready_behind_slow_link.py` is expected to fail.
