# Bug: filtered_consumer_stuck_after_lost_disk

Found by a model tester of the operator's tools.

**Symptom.** After a disk replacement, `subscribe --consumer --subject` failed with "deleted", both with the cursor of its last line and without one.

**Cause.** It had committed past its last line, and only the lost disk had that cursor. The runbook's
[remedy](consumer_stuck_after_lost_disk.md) covered only consumers without a filter.

**Fix.** The runbook adds `--from earliest` for that one start, and says when that skips nothing unread. The snapshot is within the node's former
release (G5), and the consumer holds everything after it. The node cannot do this by itself, because an abandonment was on the lost disk too.

**Test.** The tester's script passes with those flags: it gets exactly the five new messages.
`filtered_consumer_misses_nothing_from_earliest_after_its_node_loses_the_disk` runs the old recipe, which fails, and the new one.
