# Bug: fingerprints_fill_all_disks

Found by a model tester of the running system.

**Symptom.** Small messages beside a silent, abandoned sibling fill every disk, and stop all firms for good.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/storage.patch` has its analysis and any attempted fix, which has
not passed the full tests.

**Test.** `tests/known_bugs/scripts/fingerprints_fill_all_disks.py` is expected to fail.
