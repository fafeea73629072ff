# Bug: producers_fill_every_disk

Found by a model tester of the running system.

**Symptom.** One firm's named producers stop every firm with DISK_FULL, at half of its producer limit.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/storage.patch` has its analysis and any attempted fix, which has
not passed the full tests.

**Test.** `tests/known_bugs/scripts/producers_fill_every_disk.py` is expected to fail.
