# Bug: slow_disk_fails_shutdown

Found by a model tester of the fix of [slow_disk_replay_never_starts](slow_disk_replay_never_starts.md). It predates that fix.

**Symptom.** With 30 ms per read, a node took 20 s to stop after SIGTERM, and exited 1. Nothing is lost.

**Cause.** The maintenance thread was still reading. From the code, a step of the scrub reads up to 1,024 records, however long that takes.

Saving outlines, compaction, carrying records, the scrub of a shard file, a search for copies and an upload have no time limit either.

**Fix.** 3 s into a shutdown, the node cancels the store's reads of records and indexes, and its scrub of shards. The error is not damage, so a task
ends as after any other failed read. The node also gives the maintainer a clock, by which each of a scrub step's two scans ends after 500 ms.
Deletions no longer wait for the whole step. Tests and the simulator pass no clock, and stay deterministic.

**Tests.** `shutdown_ends_a_maintenance_step_with_many_reads` failed with the old binary, and also with the clock alone.
`cancelled_reads_neither_reach_the_disk_nor_count_as_damage` and `scrub_of_a_slow_disk_reads_one_delivery_per_step_and_completes_its_pass`
each failed with its part disabled. The tester's script passes.

**Cost** (reasoned). A pass of the scrub takes longer on a disk that needs over 500 ms for a step's reads.
