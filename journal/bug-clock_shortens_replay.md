# Bug: clock_shortens_replay

Found by a model tester of the running system.

**Symptom.** A wrong wall clock deletes replay history long before replay_retention (here 100 s).

**Fix.** None yet; the bug is open. `experiments/pending-fixes/storage.patch` has its analysis and any attempted fix, which has
not passed the full tests.

**Test.** `tests/known_bugs/scripts/clock_shortens_replay.py` is expected to fail.
