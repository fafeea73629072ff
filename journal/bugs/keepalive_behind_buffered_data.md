# Bug: keepalive_behind_buffered_data

Found by a model tester of the clients.

**Symptom.** Behind a proxy with 4 MiB of buffer at 2 Mbit/s, a producer reconnected every 4 s and got no receipt.

**Cause.** hyper closes a connection 3 s after an unanswered PING, even while data arrives.

**Fix.** `InputMonitor` counts a socket's input, and the client closes a connection after 4 s without any. During an upload, the
node's [progress reports](publish_over_limited_link.md) are that input. hyper postpones its PING while the application reads
buffered responses, so those reads count too. The node had the same mistake with 20 s: it now sends and times out PINGs only while
no data arrives.

**Test.** `keepalive_that_waits_behind_a_request_ends_no_connection` timed out before. The script gets 5 receipts in 20 s, on one
connection with 5.0 MB.

**Cost.** A lock and a clock reading per read of a client's socket. Not measured. If the oldest request waits at the node for 4 s
while later ones fill the link, the client still reconnects.
