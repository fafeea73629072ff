# Bug: subscriber_stays_on_slow_node

Found by a model tester of the fix of [slow_disk_replay_never_starts](slow_disk_replay_never_starts.md), which caused it.

**Symptom.** One node took 100 ms per read, and its sibling was healthy. A replay showed 195 of 800 messages in 60 s, and never failed over.

**Cause.** The slow node now responded every 300 ms, so the client saw no stall.

**Fix.** After a read or scan of 250 ms, a subscription that is behind reports `ready = false`. Clients already move to a ready sibling then.

**Test.** `subscription_is_not_ready_until_its_slow_backlog_is_read` failed on the old binary. Without a filter, the tester's script now gets all messages in 2 s.

**Cost.** If all of a firm's nodes read slowly, a subscriber may alternate between them, with progress on each.
A single read of over 1 s can then make it reconnect, even if the sibling is down.
