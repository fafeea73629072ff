# Batch and ack intervals under CPU pressure

## Problem

Every batch and ack costs each of the other nodes a frame and a signature verification. At the base
interval of 150 µs per node, 64 nodes exchange up to 420,000 acks a second. On one 8-core machine
that is several times the available CPU, so `scenarios/local-64.toml` can pass only if the intervals
grow by themselves.

## Options

Single runs on the 8-core development machine, at 500 messages/s. Other builds were using more than
half of the machine during the first two, so they show a collapse but not its size.

| Signal | Result |
|---|---|
| Time that a peer message waits in the engine's queue, multiplicative steps every 100 ms | Collapse: 87 of 20,000 messages completed, connections timed out, and 18 of 21 restarted nodes never became ready. |
| None: both intervals fixed at 300 ms | No violation; p50 12 s. |
| **Lateness of the replica's own timeouts, added to the intervals** | No violation; p50 3.0 s, later 0.9 to 1.0 s on an otherwise idle machine. |

The queue delay was a wrong guess. The reader task wakes the engine on its own thread, so the queue
stays short while the whole process waits for a core and the backlog sits in the sockets. That
controller also took a long gap between two calls for idleness, and relaxed when it was starved most.
Timeout lateness sees both kinds of waiting and needs no input from the driver.

Tuning, on the same topology without faults, in the second of two 6 s phases, one run each:

| Target lateness | Limit | Interval reached | p50 | p99 | Fetch requests |
|---|---|---|---|---|---|
| **3 ms** | **64 x base** | 220 to 370 ms | 1,256 ms | 1,687 ms | 8 |
| 2 ms | 64 x base | 340 to 580 ms | 1,234 ms | 1,856 ms | 5 |
| 3 ms | 16 x base | 154 ms | 6,289 ms | 9,027 ms | 410 |

I had suspected spurious repair of feeding the overload. With 8 requests in a run, it does not.

## Deferring the sync of a peer's batch: not kept

The log thread took 13% of all CPU, because each batch from a peer causes a sync although only the
next ack needs one. I tried holding such records
until another record or an output is due, or 256 KiB have collected. Three alternating runs of
`local-64.toml`, pinned to 8 cores of an idle 32-core machine:

| Completion p50 | Without | With |
|---|---|---|
| Whole run | 994, 1,036, 893 ms | 904, 866, 902 ms |
| While 21 nodes are down | 619, 635, 610 ms | 575, 592, 578 ms |

The whole-run median is inside the other version's range, and the one clear gain is 7%. My first
version also released only a prefix of the records, so that a checkpoint could have covered records
that were not yet written; no test noticed. That is too little gain for another invariant. The engine
now asserts that a checkpoint follows the last record. [Coalescing in the driver](log-writes.md) replaced it.

## A token bucket for small committees

At 150 µs per node, 4 nodes at 2,000 messages/s used 1.05 cores each, and most batches held one
message. I had sized the interval for signatures alone, but each round also costs syncs, frames and
wake-ups on every node.

| Option | Result, on paper |
|---|---|
| A fixed minimum of 4 ms | An order and its cancellation on an idle cluster wait for each other. |
| A fraction of the round trip | Does nothing on a LAN, and liars influence it. |
| **The short interval for 4 acks, then 1 ms per node up to 10 ms** | 4 nodes sign at most 250 acks a second instead of 1,667. 64 nodes go from 9.6 to 10 ms. |

A token returns after two sustained intervals. With one, the timer's lateness would refill the bucket
under constant load.

The stretch also reacted to every late timeout: one that was 10 ms late added 7 ms to both intervals,
out of the 50 ms that the reference load has above propagation. The first 40 ms of accumulated lateness
now have no effect, and one timeout adds at most a quarter of that until the intervals have stretched.
That threshold is a judgement, not a measurement.

## Intervals of 20 ms

On 64 machines at 25,000/s, sustained intervals of 20 ms gave a p99 of 339 ms, and 14 ms gave 343 ms: what a shorter
wait saves, queueing for the CPU takes back. The limit is now 20 ms, with two commits per interval. Earlier trials of
20 ms had understated the gain, because configuring an interval also disabled the coalescing of commits.

## What remains

The controller settles where the machine is just saturated, since only then are timeouts late. A
profile there is flat: about 35% kernel, 15% Ed25519, 8% libc (allocation and copies). Without relays
each node handles a frame per batch, whatever the intervals are. A
signal that sees socket backlog directly, such as the median rise of the peers' round trips, was not
tried.

## Six variants on 64 machines

Machines change too much between runs to compare a few milliseconds. So one run of the reference load switched all nodes to the next
variant every 10 s, three times round (`experiments/pacing-variants.patch`). Four starved nodes were seconds behind for most of it, so the
table has the p99 at the median subscriber, which is uncertain by about 10 ms, and the median node's cores.

| Variant | p99, ms | Cores |
|---|---|---|
| 20 ms intervals, relays write every 12 ms | 340 | 0.91 |
| By deadline: batches every 10 ms in the five regions without slack, and every 40 ms elsewhere | 319 | 0.99 |
| Relays write every 4 ms | 324 | 0.94 |
| 10 ms intervals | 345 | 1.16 |
| Two relays per region for acks | 344 | 0.95 |
| 30 ms intervals, relays write every 18 ms | 342 | 0.80 |

Completion waits for the machine with the least CPU, so CPU counts for more than these differences. The default is now 30 ms, with
relays writing every 7.5 ms. That combination was not one of the variants; the [later runs](../measurements/reference-load.md) use it.
Pacing by deadline is the one to adopt on machines that lose no CPU.

The stretch had a fault of its own on a single starved machine: see [following](following.md).

## Intervals by region

The variant by deadline above had the regions written into the code, and cost 0.08 cores. A node knows only its own round trips, but
a message takes about the mean of its sender's and its receiver's round trips to a quorum: 259 ms for São Paulo, 251 for Sydney, 213,
205, 187, 170, 150, and 143 for Oregon. So nodes report that one number, and each compares its own with the median. Comparing with the
maximum would let one liar decide, and would shorten every interval where all regions are alike.

`relay_latency --adaptive-intervals --seconds 10 --hot-payload-bytes 4000`, changed to 300 messages a second per node: 32 nodes, one seed,
the median of the last five seconds. Each row after the third differs from the third alone.

| Variant | p99, ms | Writes per node and second |
|---|---|---|
| 30 ms everywhere | 321 | 641 |
| São Paulo and Sydney send two batches per ack | 308 | 712 |
| ... and central nodes add a third of their advantage, up to 15 ms | 306 | 658 |
| They add two thirds, up to 30 ms | 308 | 625 |
| Three batches per ack | 305 | 754 |
| Remote relays write 8 times per interval, not 4 | 305 | 719 |
| Remote nodes commit 8 times per interval; twice. The other rows but the first have 4 | 308; 308 | 657; 655 |

Central nodes at first added half of their advantage, up to 21 ms, which lies between the third and fourth rows. By counting, the reference
topology then has 18% fewer acks and 7% more batch intervals. Messages from central regions wait 10 ms longer on average.

I expected the wait for a delivery's commit to be the second largest part. It is not, because a sender's batches and receipts already
force commits. Acks need no shorter interval either: the last region of a quorum supplies only the first 3 of its 8.

Taking distant regions' acks at a lower rate was rejected on paper. It saves about 0.015 cores, and leaves 48 prompt signers for a
quorum of 43, so one slow relay would delay every delivery.

I had not run that interpolated setting, and it was worse than both neighbours. The same command on later code:

| Variant | p99, ms | Writes per node and second |
|---|---|---|
| 30 ms everywhere | 329 | 648 |
| Every node below the median adds half of its advantage | 313 | 633 |
| ... and remote nodes commit 4 times per interval | 308 | 635 |
| ... or central relays write twice per interval | 313 | 607 |
| ... or all but remote relays write 3 times; twice | 315; 321 | 574; 543 |
| No node adds anything | 306 | 714 |
| **Only Virginia, Oregon and Singapore add, whose advantage exceeds an interval** | 308 | 647 |

The last row has 15% fewer acks than the first, by counting. Writing less often trades 1 ms for each 2% of the writes, and is not used.
