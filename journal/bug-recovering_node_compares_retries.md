# Bug: recovering_node_compares_retries

Found by a model tester of the running system.

**Symptom.** A recovering node without a quorum answers from its incomplete log instead of refusing temporarily.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/leases-and-freshness.patch` has its analysis and any attempted
fix, which has not passed the full tests.

**Test.** `tests/known_bugs/scripts/recovering_node_compares_retries.py` is expected to fail.
