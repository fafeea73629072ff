# The client's waits, and its output file

## Waits

Every wait of the Rust client and the connector was read with one question: can one unresponsive target use up an attempt that has
alternatives?

| Wait | At 4ccb195 | Now |
|---|---|---|
| A host's addresses | Tried in turn, so a first address that drops packets hid the others on every attempt | Staggered attempts, as in RFC 8305 |
| A call to any node | The first node got all of a deadline of up to 3 s, and the others ran past it | Each untried node gets an equal share, and at least 500 ms |
| A receipt | With `timeout` at or below `failover_timeout`, a node that answered probes and sent no receipt was never left | The first failover comes within that node's share of `timeout` |
| A subscription's next response | Keepalive found only a dead process. A ready node whose read of a disk or archive hung looked idle for ever. | After 5 `failover_timeout` of silence the subscriber asks that node what it has delivered, and leaves if more does not arrive |
| `open_consumer`, `flush`, `list_consumers`, `get_producer`, `set_abandoned` | Concurrent calls, 3 s each | Unchanged: they need every reachable node |
| Name resolution, reloading credentials, the TLS handshake | Within the call's timeout | Unchanged |

Racing all nodes for every call would be faster still. It was rejected because a subscription would start a replay on each.

## Partial lines

`subscribe --consumer ledger >> file` flushed whenever its 64 KiB buffer was full, which is in the middle of a line. After a kill,
the next run appended to that half.

Writing whole lines makes this rare but not impossible, since the kernel can end a write at any page. Starting each run with a
newline leaves the invalid line in the file. So a run first removes a partial last line. That loses nothing, because a line is
committed only after its sync. It removes only what starts like its own lines and is not valid JSON, and only if no other
`rivenhall` process holds the file.
