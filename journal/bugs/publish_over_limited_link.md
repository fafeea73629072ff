# Bug: publish_over_limited_link

Found by a model tester of other systems' bug reports.

**Symptom.** A producer on 7 Mbit/s left both healthy nodes in turn: 5 of 12 receipts after 40 s, and 34 MB sent.

**Cause.** Its status probe waited behind its own requests, and had 500 ms.

**Fix.** Only the node knows whether a request is still arriving. If the stream asks for it, the node sends a response without a
result up to five times a second while it reads data and has no request of that stream. Each restarts the probe and the failover
timeout. A node that has the request sends none, so a stalled one is left as early as before. Arriving bytes extend both timeouts
too. See [the keepalive](keepalive_behind_buffered_data.md) for the monitor of a connection's input.

**Rejected.** Bytes that the client's socket takes prove nothing behind a buffering proxy. A timeout that grows with the window
would delay every failover of a busy producer.

**Test.** `producer_stays_with_a_node_that_is_receiving_its_request` timed out before. The script gets 12 receipts in 14 s, with
12 MB sent.

**Cost.** The metadata entry `rivenhall-progress-reports` is new. Other clients get no such responses.
