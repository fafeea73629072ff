# A node that falls behind

## Problem

On 64 machines, a node that fell 0.5 s behind delivered nothing for 6 to 14 s. With 8 machines at half of their CPU, the
completion p99 was 24 s even after clients had a thread of their own. Dissemination had a mode for each chain, two request
schedulers, a separate detector for late chains, and suspensions of relays. The simulator could not judge them, because computation
took no time there.

It now charges CPU for each frame, signature and byte (`cpu.rs`), and uses the node's send queue and commit pacing.

## What caused the stop

The guess was the switch from pushed to pulled chains. That was the smallest of three causes.

| Cause | Evidence | Change |
|---|---|---|
| The tally searched all queued acks of all chains at every step, once acks were ahead of the batches. | `replica_cost --batch-delay-ms 2000`: 4 to 40 cores, against 0.1 to 0.2 when live | [Search only when a quorum can exist](replica-cost.md) |
| The pacer stretched a starved node's intervals up to 600 ms. That saved it nothing, and delayed its batches, its relaying and its fetches. | By reading. Starved nodes that stayed live had a p99 of about 700 ms before, and at most 471 ms with this and the next row. | A node stretches at most 25% beyond its peers' median interval |
| Chains were pulled separately, with equal shares of the bandwidth, so the whole backlog gathered in the busiest ones. | The old design on the same machines, below | Following |

The simulator's CPU model has a fixed cost per frame, so it could not have shown the first cause. Its runs fix the intervals, which hid the second.

## Options for a follower

Only the last was built.

| Option | Verdict |
|---|---|
| Read one peer's deliveries in its order | Catching up at 2.3 times the load would cost that peer about 1.2 cores, and one connection from another region carries 60 MB/s at best. Peers order deliveries differently, so a second one cannot skip ahead. |
| One peer plans the pieces, and several serve them | A lying planner needs rules of its own, and a peer that holds only shards has no order. |
| Pull all chains at once, without an order | Work-conserving, but the lag of the busiest chain grows first. |
| **Sample the position that `f+1` peers have delivered, and fetch from sample to sample** | Needs no new message and trusts no peer. The same samples give the lag in seconds. Ranges and shards work as before. |

## Simulated results

`relay_latency`, one seed. Each cell has the worst second's p99, and then the last second's, in ms. The CPU cases use
`--nodes 16 --regions virginia,oregon --zipf --hot-payload-bytes 120000 --cores 0.34`, and the others 12 or 22 nodes.

| Case | Old design | New design |
|---|---|---|
| Two nodes at 85% of a relay's CPU | 570, 136 | 361, 133 |
| One node at 45% for 9 s | 5,723, 131 | 5,838, 132 |
| One node at 25% for 4 s | 3,865, 141 | 3,817, 143 |
| Twice the load for 3 s, above everybody's capacity | 1,666, 149 | 1,536, 146 |
| 7 of 22 nodes cut off for 4 s | 871, 292 | 741, 287 |
| 7 of 22 nodes lie | 562, 375 | 748, 376 |
| Two regions cut off from each other | 987, 375 | 1,641, 375 |
| 1% loss | 459, 310 | 475, 314 |

So in this model the new design is no faster for a node without enough CPU, and **it reacts more slowly to the onset of lies and
of a cut**. It starts a lease only at a second fetch. Leasing at the first gained little there, and was dropped.

## On 64 machines

One run each, of the reference load with 8 machines losing 50% of every core for 30 s. [All runs](../measurements/reference-load.md).

| Build | Completion p99, ms | Current after 60 s away |
|---|---|---|
| Old design, clients on their own thread | 24,090; 6,656 | 66 s |
| New design and the pacer's limit | 5,273 | 70 s |
| Also the cheaper tally and signatures, and paced compaction | 6,922; six of the eight at most 550 | 59 s |

No node stops any more. The two that lagged in the last run also lost 0.7 to 0.9 cores to the hypervisor. That left them about 1.2 cores,
where a machine that does not relay needs 1.35. A returning machine is bound by its CPU, at 3.2 to 3.5 of 4 cores.

## Failed steps

| Step | Result |
|---|---|
| Congestion only while most bytes are delayed, without the rule for the busiest connections | The burst took 4,290 ms and 26% duplicates. The rule is back. |
| Excluding any relay with an overload level above zero, within 200 ms | Under common overload, the first nodes to report shed their feeds onto the next: 4,525 ms. A relay must now be two levels above its region's median. |
| Counting fetched batches as a sign of congestion | A response on a cold connection ended the lease that it should have started. |
| Changing the source freely while congested | The burst drained 2 s later. Never changing it trapped all stripes on one saturated connection. A node now only returns to a better source. |
| A peer's cost as its delay times its outstanding requests | Requests went to distant peers: 822 against 615 ms at the onset of lies. The terms are now added. |
| Asking a second peer after a fixed time | A returning node received its backlog almost twice. The timeout now counts from the progress of the peer's earlier responses. |
| Keeping suspensions of relays | After a tenfold jump of the load, 2 of 10 seeds were still above 1 s after 5 s: relays in slow start were replaced by colder connections. Longer timeouts and smaller fetches did not cure it. Without suspensions all 10 settle within 2 s, and liars cost the same. |
| 16 ranges per chain, and one more chain at a time once the window was full | The first chains filled the window before they had an estimate of their pace, and a returning node was idle for 10 s. Each chain now starts with an estimate, and one with nothing to deliver may always fetch a range. |
