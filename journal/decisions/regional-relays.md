# Regional relays

## Problem

With direct sending, 56 of a batch's 63 copies cross regions at 64 nodes, and a node with a fifth of
100 MB/s needs 10 Gbit/s of egress. Every node also writes to 63 sockets in each interval, and writes cost
more CPU than bytes. Relays remove all three costs, but a third of them may be silent or lying.

Except for [congestion](#congestion-collapse), all figures are from `examples/relay_latency.rs`: simulated time, 8 regions, 10 ms intervals, one seed, no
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

## Congestion collapse

The simulator had no bandwidth limit, so the first runs on 64 machines of 4 cores found this:

| Load | Result before the rules for congestion |
|---|---|
| 10,000/s | p99 301 to 308 ms |
| A step to 50,000/s | Collapse within 1 s and no recovery. Two regions fell 20 s behind. Each of their nodes received 3.5 GB across regions, and the others 0.6 GB. |
| A gentle ramp, 20 ms intervals | p99 470 ms at 40,000/s. At 50,000/s single machines and then all of London fell 10 s behind, each receiving 4 times a healthy node's bytes across regions. |

A slow node took its own queue for withholding. To reproduce it, the latency simulation got a limit on a
node's ingress: 9 nodes in 3 regions, one sender of 30 MB/s, and slow nodes that can receive 40% of that
for one second and 130% afterwards. The table has the p99 of the sixth second after that, from one seed. The
steps are cumulative. Their parts were not measured apart, and the original code was not run in this model.

| Step | One slow node | A slow region |
|---|---|---|
| Duplicates stretch the stall timeout, late acks suspend only acks, slow sources are suspended one at a time | 5.8 s | 10.7 s |
| No repair of a streaming chain, fetched duplicates are charged, congestion ends leases | 3.8 s | 6.5 s |
| Overlaps reserve the budget, no overlap with a failed source, no lag verdict on most of a region | 0.8 s, falling | 3.8 s |

The wrong guess was that reacting to duplicates, as TCP does to spurious retransmissions, would suffice. A
duplicate shows only after the queueing delay. In one trace a node requested 1.5 times the load for 3 s, and its
queue grew from 0.8 to 3.3 s. A second copy therefore has to be paid for when it is requested.

That model keeps the slow rate for what is already queued, so even without waste its queue of 1.4 s outlasts the
run. `tests/congestion.rs` was therefore eased to 70% in place of 40%. One slow node then peaks at 745 ms and is back at
133 ms five seconds later. A slow region is still at 2.6 s, so that test failed. These rules
have since been [replaced](overload.md), and the test is back at 40%. Keeping a slow source until it reaches its successor's first batch
was tried without an expiry, and left the single node at 387 ms.

Faults now cost more at their onset. The runs of the first table give a p99 of 741 ms in the second of the
outage. With liars they give 575 ms, 455 ms in the next second, and then 354 to 360 ms. Other changes lie between the two measurements.

Staying with a lagging relay while it still sends was rejected without a run: one slow machine would hold back its region.

## Not measured

Splitting a hot sender's interval into four batches, the reserve, the pause of subscriptions during catch-up
and the transfer time in a gap's timeout all matter only when bandwidth is limited.
