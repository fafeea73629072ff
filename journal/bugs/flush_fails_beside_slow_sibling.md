# Bug: flush_fails_beside_slow_sibling

Found by a model tester of the fix of [flush_ignores_stalled_sync](flush_ignores_stalled_sync.md), which caused it.

**Symptom.** Each sync of one busy node took 3.2 s. `subscribe --consumer` exited 1 after 31 s, although both nodes had stored the commit.

**Cause.** The client cancelled each call after 3 s, and each repetition waited for a later sync.

**Fix.** While the node responds to status requests, the client keeps the call open. It reports a deferral at each call timeout, so that `flush`
still ends at its own timeout.

**Test.** `flush_waits_for_a_commit_that_outlasts_the_call_timeout` failed on the old code. The tester's script now exits 0 after 15.5 s.

**Cost.** `flush` takes as long as two commits to the slowest reachable node.
