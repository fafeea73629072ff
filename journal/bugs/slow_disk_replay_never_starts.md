# Bug: slow_disk_replay_never_starts

Found by a model tester of the clients.

**Symptom.** Both nodes of a firm took 10 ms more for each disk read, and the backlog had 800 small batches. `subscribe --subject` failed over
29 times in 180 s and printed nothing. Without a filter, it exited 1.

**Cause.** A node limited a read only by bytes, so it was silent until it had read every small batch. The client left it after a fixed 6 s,
which discarded the read. [replay_over_limited_link](replay_over_limited_link.md) was the same mistake on a link.

**Fix.** A read of the log or the archive, and a filter's scan, end with the first batch after 250 ms. Since one batch can take any time,
the client also doubles its wait after each stall without progress, up to 64 failover timeouts.

**Test.** `node_responds_before_it_has_read_the_whole_backlog` failed on the old binary, with and without a filter, and so did
`subscriber_gets_a_message_that_every_node_reads_slowly`. Both variants of the tester's script now finish in 28 s without a failover.

**Failed attempt.** The first test delayed `pread64` with `LD_PRELOAD`, which has no effect on rustix's system calls. It now uses `strace`.

**Cost.** After stalls without progress, a subscriber leaves a hung node later.
