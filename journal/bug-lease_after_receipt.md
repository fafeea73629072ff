# Bug: lease_after_receipt

Found by a model tester of the running system.

**Symptom.** A node certifies a second content under a number that already has a receipt.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/leases-and-freshness.patch` has its analysis and any attempted
fix, which has not passed the full tests.

**Test.** `tests/known_bugs/scripts/lease_after_receipt.py` is expected to fail.
