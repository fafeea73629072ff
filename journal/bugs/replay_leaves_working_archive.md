# Bug: replay_leaves_working_archive

Found by a model tester of the fix of [subscriber_stays_on_slow_node](subscriber_stays_on_slow_node.md), which caused it.

**Symptom.** One node's archive took 100 ms per request, and its sibling's did not respond. `subscribe --idle-timeout 2s` exited 1 with 19 of
4,040 messages. With `--count`, the replay took 98 s instead of 17 s.

**Cause.** The working node reported a slow read as not ready, and the sibling's status was ready. The client moved there after each second
of progress, and waited for a call timeout that doubled every time.

**Fix.** A subscriber that returns to a node without a batch from another stays for 30 s, as long as that node sends batches. Meanwhile a read
may take as long as on a ready node. A move away from a node that is still sending gets only the initial call timeout of 3 s.

**Test.** `subscriber_stays_on_a_slow_node_after_a_ready_sibling_has_sent_nothing` failed on the old code. The tester's script now gets all messages in 22 s.

**Cost.** A sibling that recovers is used up to 30 s later. While it hangs, a slow replay pauses for 3 s every 30 s.
