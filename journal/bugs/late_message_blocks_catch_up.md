# Bug: late_message_blocks_catch_up

A model tester of the core saw it once, with a reinstated node. A model developer reproduced it on real processes, without an abandonment.

**Symptom.** A node with 12 MiB returned to peers with 96 MiB. After 40 s it was full, with 122 of 351 messages. It and a peer named each other as
holder. That peer's consumer lacked only one message. Nothing is lost.

**Cause.** A returning node delivers its own last batch before the backlog, and its peers after it. A peer's consumer that is slightly behind
thus keeps the node's first segment from being stable. Segments are deleted in order. Below 7 nodes, an unstable one was compacted only if
batches took at most half of it, and that count included the stable batches, which need no copy.

**Fix.** Only the batches that a peer holds count, in compaction and in the measure of held space. They move to a carry or shard file.

**Test.** `g2_returning_node_deletes_its_backlog_behind_a_message_that_a_peer_holds` failed without the fix.

**Cost** (reasoned). Under disk pressure, the replay retention of a mostly stable segment ends before all of it is stable, as from 7 nodes on.
