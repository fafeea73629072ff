# Bug: nonblocking_output_fails

Found by a model tester of the clients.

**Symptom.** `subscribe` and `publish` exited 1 with `EAGAIN` once a non-blocking pipe or socket was full.

**Cause.** No write waited at `WouldBlock`. Reads of standard input and writes to standard error had the same mistake.

**Fix.** `BlockingStream` polls and retries on all three. Clearing `O_NONBLOCK` would affect every process that shares the file.

**Test.** `full_nonblocking_output_delays_the_command` and `empty_nonblocking_input_delays_publish` failed on the old code. So did
the three variants of the tester's script, which now pass.

**Cost.** None.
