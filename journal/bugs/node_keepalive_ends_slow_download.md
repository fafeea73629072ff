# Bug: node_keepalive_ends_slow_download

Found by a model tester of the clients.

**Symptom.** With one message of 1 MB over 20 KB/s, `subscribe` exited 1 with "peer closed connection".

**Cause.** The node's PING waits behind its own output, and only input extended its timeout.

**Fix.** Output that the client's TCP has acknowledged extends it too: the bytes written, less `SIOCOUTQ`. A completed write would
prove nothing, because the send buffer can hold minutes of such a link.

**Rejected.** A timeout that grows with the output would let a paused client hold its quotas for minutes.

**Test.** `keepalive_that_waits_behind_a_response_ends_no_connection` failed on the old code. The tester's script failed in 1 of 2
runs before, since the send buffer can still deliver the message after the close, and passes now.

**Cost.** A clock reading per read and write of a client's socket, and at most one `ioctl` a second. Not measured. A paused client
keeps its connection while its receive buffer is filling.

**Limit.** The node cannot see into a proxy. One that buffers more than 30 s of its link can still cause a reconnection.
