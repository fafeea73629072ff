# Bug: stale_sequence_gap

Found by a model tester of the running system.

**Symptom.** A producer that restarts at its correct number gets a final SEQUENCE_GAP with a used "next free" number.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/leases-and-freshness.patch` has its analysis and any attempted
fix, which has not passed the full tests.

**Test.** `tests/known_bugs/scripts/stale_sequence_gap.py` is expected to fail.
