# `ready_behind_slow_link`: a node stayed ready however far it was behind

Found by a model tester of the core. Behind queueing links, a node was ready with a `lag_ms` of 137 while it was 17.5 s behind.

The cause, the fix, the test and the cost are those of [idle_timeout_in_partition](idle_timeout_in_partition.md).
