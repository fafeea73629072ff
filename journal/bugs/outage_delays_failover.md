# Bug: outage_delays_failover

Found by a model developer who read the fix of [slow_disk_replay_never_starts](slow_disk_replay_never_starts.md), which caused it.

**Symptom.** After a minute without a quorum, a subscriber waited 64 failover timeouts instead of one before it left a node whose read hung.
That is shown with scripted nodes only. On real processes, the keepalive still detected a paused node in 3.9 s after such an outage.

**Cause.** A node without a quorum is not ready and has nothing to send. The client counted that as a slow read, and doubled its stall timeout.

**Fix.** While a node that is not ready stays silent, the client requests its status. The timeout does not double if that shows nothing to read.
It is not reset either, since a sibling may need the longer timeout for its backlog.

**Test.** `quorum_outage_does_not_delay_the_failover_from_a_hung_read` timed out on the old code.

**Cost.** One more status call per subscriber and failover during an outage.
