# Bug: interrupted_until_exits_zero

Found by a model tester of the clients.

**Symptom.** At SIGTERM, `subscribe --consumer --until` exited 0 with only some of the messages.

**Cause.** A stop signal always counted as success.

**Fix.** With `--until`, `--count` or `--idle-timeout`, the command commits what was read and exits 1.

**Test.** `bounded_consumer_that_is_stopped_early_commits_and_fails` fails without the fix. The tester's script passes.

**Cost.** None expected; not measured.
