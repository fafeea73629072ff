# Bug: stop_signal_ignored

Found by a model tester of the clients.

**Symptom.** `subscribe --consumer` ignored SIGTERM and SIGINT while its pipe was full.

**Cause.** The thread that waited for the signal was blocked in `write`.

**Fix.** A task on another thread takes the signal, and exits with status 1 if the command has not reacted within 10 s. Unread
lines stay uncommitted.

**Test.** `stop_signal_ends_a_consumer_whose_pipe_is_full` times out without the fix. The tester's script passes.

**Cost.** None expected; not measured.
