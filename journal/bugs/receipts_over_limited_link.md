# Bug: receipts_over_limited_link

Found by a model tester of the clients.

**Symptom.** With 12,000 lines and a downlink of 5 KB/s, `publish` exited 4: after 7,456 receipts with one node, and none with two.

**Cause.** One response of receipts took over 30 s, and arriving bytes extended only the failover timeout. After a failover, the
abandoned receipts still used the link. The node's [keepalive](node_keepalive_ends_slow_download.md) also closed the connection.

**Fix.** Arriving bytes extend the producer's timeout, and so do the progress reports of an upload. Responses to probes do not. The
extension ends with its attempt, so retries stay bounded. A producer closes the connection of a stalled attempt.

**Test.** `producer_timeout_waits_for_receipts_that_are_arriving` and
`producer_timeout_waits_for_a_request_that_the_node_is_receiving` failed on the old code. So did both variants of the tester's
script. They now get every receipt, in 108 s with one node and 190 s with two.

**Cost.** A handshake after each stall. A link that pauses for over 500 ms still looks like a paused node until the probe's timeout
has doubled, so the run with two nodes transferred 927 KB instead of 533 KB.
