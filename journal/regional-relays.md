# Regional relays

## Problem

With direct sending, 56 of a batch's 63 copies cross regions at 64 nodes, and a node with a fifth of
100 MB/s needs 10 Gbit/s of egress. Every node also writes to 63 sockets in each interval, and writes cost
more CPU than bytes. Relays remove all three costs, but a third of them may be silent or lying.

All figures are from `examples/relay_latency.rs`: simulated time, 8 regions, 10 ms intervals, one seed, no
limit on bandwidth or CPU. Every node sends once per interval, and one in the most remote region sends 20 KB,
which is striped. The simulator's cost is cubic in the nodes, so 64 were not run in it.

| 22 nodes | p99 | Writes per node and second | Copies of a batch across regions |
|---|---|---|---|
| Direct (`protocol.receive_directly`) | 268 ms | 3,635 | 19, by counting |
| Relays | 274 ms | 1,048 | 7.1 |
| 7 nodes cut off, a whole region among them: that second | 698 ms, at most 790 | 840 | 8.7 |
| ... 3 s later | 356 ms | 622 | 6.0 |
| ... the second in which they return, after 6 s | 357 ms | 1,079 | 25.9, with catch-up |
| ... 3 s later | 274 ms | 1,048 | 7.1 |
| 7 liars send and relay selectively and ack no honest batch: their first 1.5 s | 503 ms, at most 538 | 1,520 | 9.9 |
| ... afterwards | 356 ms | 1,353 | 9.6 |

## Options

Only the chosen ones were built.

- **Who chooses.** A sender could pick relays by load, but only a receiver knows what did not arrive. So
  receivers subscribe, and a fixed order by rank makes a region agree on its relay without a message.
- **Leases or state.** The relays for [late chains](late-chains.md) had one renewed request per feed, and there
  are now 630 feeds. One idempotent list per peer replaces them. A lease is now only a timer at the receiver.
- **When to forward.** Forwarding stored batches in order makes each stripe wait for the other seven. A
  high-water mark avoids that, but hides the batches that a relay fetches late, and a lying signer can raise it
  for good. A relay forwards what is new to it and fits its buffers.
- **Substitutes.** With "the next rank", one node inherits all feeds of a failed neighbour, and a relay
  already sends 87 MB/s. The order of substitutes therefore depends on the signer's region.
- **Closing the gap after a switch.** A fetch costs another round trip and returns all eight stripes. The new
  source replays only the requested lanes. The other stripes wait in the reorder buffer, whose share of 2 MiB holds
  100 ms of a hot sender, so the senders now also share a reserve of 32 MiB.
- **Switching without a gap** needed no mechanism of its own: the old source gets a lease.
- **Striping from 16 KiB,** not 32. On paper, the eight senders just below 32 KiB per interval in a Zipf
  distribution carry a fifth of the load, and they can all have the same rank.
- **Coalescing for 0.6 intervals.** At 0.5, the second timeout races the node's own output, which makes three writes of two.

## Wrong guesses

- Replacing the relay was not the slow part of a failure. At 16 nodes the worst latency was 1,186 ms. Two
  one-second timeouts were left: a fetch from a peer that had just fallen silent, and a gap that fewer than
  `f + 1` peers claim, such as a stripe lost in its sender's region. Without both it was 614 ms. They were not measured apart.
- "It has something to ack and sends nothing" also describes a distant idle peer when load starts. The hot
  sender then sent to all regions itself for a second. An idle peer now gets a round trip to respond, and the
  first second's copies fell from 7.6 to 7.2.
- The largest increase that liars cause in `liar_latency` rose from 219 to 243 ms, and the new leases were
  suspected. The cause was the longer intervals that the pacer had gained meanwhile. At the old 1.05 ms it is 198 ms.

## Not measured

Splitting a hot sender's interval into four batches, the reserve, the pause of subscriptions during catch-up
and the transfer time in a gap's timeout all matter only when bandwidth is limited.
