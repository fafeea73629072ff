# `handover_blocks_joiner`: an added node needed `--rejoin` after a sibling took over its chain

Found by simulator seed 227, after the fix of [`added_node_deletes_outlines`](added_node_deletes_outlines.md). No release has the bug.

**Cause.** An added node may skip to a snapshot without `--rejoin` (M11), and recognized that case by its empty chain. It was promoted before it
had a snapshot, and a sibling took over its chain (O5). After a restart, it found that chain at height 1, and waited for an operator.

**Fix.** The permission also holds while every batch of the chain is a certified, undelivered handover. A node that has opened its chain still lacks it.

**Test.** `m11_added_node_skips_after_a_handover_of_its_empty_chain`. No test covers a node that has opened its chain.
