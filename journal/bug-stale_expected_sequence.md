# Bug: stale_expected_sequence

Found by a model tester of the running system.

**Symptom.** `expected_sequence` names a number that already has a receipt.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/leases-and-freshness.patch` has its analysis and any attempted
fix, which has not passed the full tests.

**Test.** `tests/known_bugs/scripts/stale_expected_sequence.py` is expected to fail.
