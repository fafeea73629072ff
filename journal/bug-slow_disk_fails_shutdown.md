# Bug: slow_disk_fails_shutdown (open)

Found by a model tester of the fix of [slow_disk_replay_never_starts](bug-slow_disk_replay_never_starts.md). It predates that fix.

**Symptom.** With 30 ms per read, a node took 20 s to stop after SIGTERM, and exited 1. Nothing is lost.

**Cause.** The maintenance thread was still reading. From the code, a step of the scrub reads up to 1,024 records, however long that takes.

**Fix.** None was attempted. The store has no clock, so that it stays deterministic. Its driver should be able to end a step.

**Test.** `tests/known_bugs/scripts/slow_disk_fails_shutdown.py` is expected to fail.
