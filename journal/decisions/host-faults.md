# Faults of the node's host

## Waits

Every wait of the node was reviewed against one rule: an unresponsive target must not use up an attempt that has alternatives.

| Wait | Finding | Decision |
|---|---|---|
| Dialing a host with several addresses | They were tried in turn within one 5 s timeout, so a silent first address failed every dial. | Staggered attempts of TCP and TLS. Only the winner sends a hello, so no attempt replaces another at the acceptor. Dividing the timeout instead would leave each of 5 addresses 1 s, which is one handshake between distant regions. |
| Resolving a peer's name | It was inside that timeout. glibc also waits 5 s before it asks the second name server, and each abandoned lookup kept a thread of the pool that reads the log. | The resolver's own timeouts apply, so a peer has at most one lookup. Found by reading, and not tested. |
| Reading `node.toml` at SIGHUP | It blocked the thread that handles SIGTERM. | On the blocking pool. |
| One of the 64 dial permits | First in, first out, and never contended at 64 nodes. | Unchanged. |
| A peer's socket, or a log read for it | Each connection has its own tasks and heartbeat, and a fetch times out and asks another peer. | Unchanged. |
| Accepted handshakes | One task each, [evicted by source](peer-handshakes.md). | Unchanged. |
| A sync of the log, also at shutdown | It has no alternative. | Unchanged. The service manager's SIGKILL is safe. |

## Socket options

A failed `setsockopt` in the periodic restart of BBR closed the connection. A route with `congctl lock` refuses every such call
on an established socket, so no node became ready. Congestion control affects only speed. After the start, which still rejects an
unavailable configured name, a failure is now only logged.

## Standard error

Log lines were written on the runtime's workers, so a full pipe stopped the node and its handling of SIGTERM.

| Option | Assessment |
|---|---|
| `O_NONBLOCK` | The flag is shared with the parent and the terminal, a partial write cuts a line, and a file on a stalled disk still blocks. |
| A non-blocking writer for `tracing` only | The final error and a panic message would still block, and a failed node would never exit. |
| **One bounded queue for all three, and a writer thread** | Chosen, for `node run` only. Other commands block, as in any pipeline. |

## Descriptors

Under a hard limit of 1,024, idle clients took every descriptor, and the node exited when it next opened a segment.

| Option | Assessment |
|---|---|
| Retry an open after `EMFILE` | Idle clients never return their descriptors, so the node would stall instead. |
| Refuse to start below the 6,144 that 64 nodes need for every limit | A development cluster would not start under a common limit. |
| **Derive the limits of all three ports from the open-file limit** | Chosen. At 1,024 and 64 nodes: 286 clients, 192 for peers, and 416 for storage and the runtime. |

A read opens its file on the blocking pool, so its 512 threads bound storage's descriptors. Under a limit of about 2,700 the reserve is
below that bound, and relies on the response quota and on the smaller number of clients to limit concurrent reads.
