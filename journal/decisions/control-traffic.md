# Control traffic that went to all peers

## Problem

Three kinds of frames went from each node to all others, outside any credit. Two of them grew with the lag, and so [fed it](scale-collapse.md#causes).

| Frames | Per node and second, at 64 nodes; at 256 |
|---|---|
| Probes (C1): a request and a response per peer every 500 ms, or 1 s | 252; 510 |
| Lag reports (C2), every 100 ms while a node lags by 100 ms | 630; 2,550 |
| Report requests (B9), to each signer whose report is late, and then to up to 8 others | Up to one per peer and timeout |

## Lag reports and report requests

The lag is now a field of the ack, which is signed, takes the paths of the acks, and costs no frame. Gossip in the link updates was rejected:
those are not signed, so a liar could blame any node. A report lasts 300 ms beyond the ack interval, which is longer at 1,000 nodes or under a stretch.

Report requests are deleted. Partners and the rotating link announce the versions of all acks, and a node pulls one that it lacks. The tests
of [reports across a cut](../bugs/region_cut_withholds_receipt.md) pass unchanged.

## Probes

C1 promises that a current node has what `q-1` peers had delivered 6 s earlier. No message shows its own age, so this needs a nonce that returns.

| Option | Frames per peer | Verdict |
|---|---|---|
| Probe only when a client asks | 0 | Readiness, takeovers and votes on an epoch read the flag all the time, and a load balancer polls it. That is a periodic demand, or a weaker promise. |
| Take a peer's ack of an own new batch as the returning nonce | 0 while the node publishes | It does nothing for an idle node or a firm's second node. The connection still needs a keepalive every 2 s, so it saves no frame either. |
| Wall-clock times in acks | 0 | The promise would rest on the peers' clocks, and an idle node would sign and sync every 2 s. |
| A request and a prompt response every 2 s | 1 a second | Twice the keepalives that it replaces |
| One write every 2 s, with a new request and the response to the peer's last | 0.5 a second | The proof is up to two intervals old, which leaves 0.6 of the 5 s for the lag. |
| **The same, and the response says how long it was held** | 0.5 a second | Chosen. It replaces the keepalive, so it adds no frame. |

So one periodic write per peer remains beside the idle ack, and the transport's failure detector needs it in any case.

### Why the answers stay right

A node sends a request at `t` by its own clock. An honest peer receives it, holds it for `h` by its clock, and then states its deliveries.

1. **Currency.** The statement was made after `t + h`, if the two monotonic clocks run equally fast. The node credits at most two intervals, and never
   a time in the future. Drift of 500 ppm adds 2 ms, and the promise has a second of slack. A liar gains nothing by a false `h`, because it could state no
   deliveries at all, and the bound counts on the honest ones among `q-1`.
2. **An answer to a client** (a next number or a gap, O8) must be newer than the question, whatever the clocks do. The question
   starts a prompt request, and no request from before it gets any credit from then on. So the node's verified time passes the question only by responses to
   later requests. Prompt requests leave at the next tick, and at most twice a second. Before, they waited for the next periodic one. A request for
   the availability starts one too, if the proof is over 250 ms old.
3. **A peer that may have lost its disk** responds to nothing until it may sign (S2), as before.

## Results

`rivenhall dev --nodes 64` on 4 cores, 16 s after 35 s of idling, one run each at a load average of 69 to 83. The new builds have no link-time optimization.

| Version | Share of a core per node | Wake-ups a second |
|---|---|---|
| 5fc7d67 | 2.56% | 151 |
| One write per peer every 2 s, and pings every 8 s at most | 1.51% | 85 |
| Probes on even seconds of the wall clock, and BBR's restarts on the heartbeat's tick | **0.88%** | 43 |

**I expected the frames to be the cost, and it was the wake-ups:** 175 µs each, with a flat profile. The last row owes more to one machine than a real
committee will, where the probes of eight regions arrive at eight times. A large committee probes 64 peers per tick, so that a single core pauses for 6 ms instead of 100.

With deferred requests alone, a node was current only 2 to 4 s after a partition that had not closed its connections, and
`m3_node_accepts_only_while_it_is_current` failed. A node that is not current now asks its silent peers promptly.
