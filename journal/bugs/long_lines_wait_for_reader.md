# Bug: long_lines_wait_for_reader

Found by a model tester of the clients.

**Symptom.** `subscribe --count 3` with lines of 5 KB never exited if its pipe was read only after the exit.

**Cause.** Since [pipe_partial_line](pipe_partial_line.md), a line above `PIPE_BUF` waited for an empty pipe.

**Fix.** Unread bytes occupy at most twice their size in pages, which gives a lower bound on the free space. A line waits only if it
exceeds that bound. While all unread output fits in 64 KiB, the pipe is enlarged instead.

**Test.** `long_lines_that_fit_in_a_pipe_need_no_reader` failed on the old code. So did the tester's script, which now passes.
`killed_consumer_costs_its_successor_on_the_same_output_no_line` still passes.

**Cost.** A pipe with long lines may grow to 256 KiB.
