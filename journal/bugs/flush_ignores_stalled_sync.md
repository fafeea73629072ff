# Bug: flush_ignores_stalled_sync

Found by a model tester of the clients. It is the rest of [flush_ignores_refused_commit](flush_ignores_refused_commit.md).

**Symptom.** One of a firm's two nodes had a hung sync, and kept responding to calls. `flush` succeeded after 3 to 6 s, although that node lacked the commit.

**Cause.** The client took a commit's timeout for an unreachable node.

**Fix.** After 1 s without a response to a commit, the client requests the node's status. If that responds, the timeout counts as a deferral.
A time limit in the node was not built, because a gRPC client with a longer deadline could then never commit to a slow disk.

**Test.** `flush_fails_while_a_reachable_node_syncs_and_skips_a_paused_node` failed on the old code. In the tester's set-up, `subscribe --consumer`
exited 0, and now exits 1 and names the node.

**Cost.** `flush`, and so the end of `subscribe --consumer`, fail after their timeout while a reachable node cannot store the commit.
The first version also [failed beside a slow disk](flush_fails_beside_slow_sibling.md).
