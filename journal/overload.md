# Stable under overload

## Problem

On [64 machines](reference-load.md), a machine that was short of CPU looked like a bad relay, and repair added
duplicates until whole regions never recovered. A [budget for duplicates](regional-relays.md#congestion-collapse) inferred
congestion from its effect, which shows only after the queueing delay.

The link model was wrong too. It had one queue per node, fixed each frame's delay when it was sent, and never dropped. It now
has a queue per connection, shares the current rate fairly among them, and drops as a relay does. The baseline below ran in it.

## Options

Only the last was built.

- **Never duplicate a source that is still sending.** One slow relay would hold back its region.
- **Probe the round trip.** A slow relay reads the probe late, which looks like a queue at this end.
- **Read the socket's backlog.** That sees a slow CPU, but not a slow link.
- **A timestamp in each write.** It costs 5 bytes, and gives each connection's one-way queueing delay. While most bytes are delayed,
  the link is full of first copies, so a request gains nothing. Afterwards, what is missing is not on its way.

It replaced the budget, its reservations, the stretched stall timeout, and the rules for streaming chains, slow sources and common lag.

## Simulated results

`relay_latency`, one seed, 9 nodes in 3 regions, 34 MB/s from Zipf senders. The slow region receives 40% of the load for 3 s
and 130% afterwards, so it could be current at 10.5 s. The burst doubles the load for 3 s at a capacity of 150%, and could drain by 7.5 s.
Steps are cumulative, and their parts were not measured apart. Copies are per node, in the worst second.

| Step | Slow region: worst p99; in second 12 | Burst: worst p99; in second 8; copies |
|---|---|---|
| The budget | 8.7 s; 3.7 s | 5.2 s; 4.0 s and rising; 1.67 |
| Timestamps, fetches without held batches, drain and then pull, no needless certificates | 4.0 s; 0.19 s | 5.4 s; 2.3 s; 1.96 |
| Lag judged by deliveries, replays without held batches, longer relay queues (12 nodes, 25 MB/s) | | 1.9 s; 0.13 s; 1.31 |
| Slow start in the model, repair in turns, congested nodes leave lagging relays, overload levels | 5.4 s; 0.69 s | 6.0 s; 3.1 s; 1.57 |
| A source stays while its batches are queued | | 5.7 s; 1.8 s; 1.45 |
| Congestion lasts until the busiest connections have drained | | 1.7 s; 0.23 s; 1.28 |

In `tests/congestion.rs`, at 40% for one second, a slow region peaks at 737 ms and is at 158 ms three seconds later.
At 22 nodes, 7 that fall silent cause at most 812 ms and then a p99 of 355 ms. Seven selective liars cause 486 ms and then 355 ms.

## The cascade on cold connections

On 16 machines with CPU to spare, 2 of 7 runs stayed seconds behind after the load had started. With slow start in the
model, a tenfold step of the load does the same: 1,320 ms and 12.4 copies across regions after 3 s, against a minimum of 3. Every node
of a region tried one remote peer after another, and each trial put megabytes on a cold connection, which was then late too.

Now only a lane's relay leases from another region, peers of the same rank go first, and silence includes a round trip.
Together that gives 342 ms and 3.5 copies.

## Real machines

16 machines of 4 cores in Oregon, Singapore, Sydney and São Paulo, before the last two steps above. One checked run for the
first three rows and one for the others. Without faults, a second's p99 is about 370 ms.

| Case | p99 |
|---|---|
| 25,000/s, one node at a tenth of the bandwidth for 20 s: the others | 917 ms in the worst second; 428 ms over the last 15 s |
| ... while it catches up | 1,349 ms in the worst second |
| Sydney and São Paulo cut off from each other | 926 ms in the worst second; 476 ms after 5 s |
| A step from 10,000 to 50,000/s | 943 ms in the worst second; 411 to 507 ms after 9 s |
| 100,000/s for 10 s, then 50,000/s | At most 23.5 s, falling to 13 s after 20 s; every message completed |

The burst misses its target of 5 s. Only 36,000/s completed during it and about 60,000/s afterwards, with 5.2 copies across regions
over the run. In regions of four it also exceeds what one connection carries in a round trip. The cause was not isolated.

## Wrong guesses

- Duplicated bytes were taken for the whole cost. Reading the code showed that a node 70 ms behind also fetched a certificate for every chain
  every 70 ms, which at 64 nodes is up to 33,000 signatures a second.
- A relay that drops for a slow peer was thought harmless. If all nodes are slow, nobody near has the dropped batch, and all ask
  its signer. The queue now holds weak references beyond 4 MiB, which keep no batch in memory.
- A congested node first judged no peer as lagging. On 64 machines two slow relays then held back their region, probably for that reason.
  Leaving them unconditionally was wrong too, as the fourth row shows: each move replays a queue.
- Congestion first ended at a fixed share of delayed bytes. Fair sharing puts the whole queue on the busiest connection, so the state
  flapped, and each flap moved feeds.

Overload levels were added because 3 of 64 machines, with timers 12 to 40 ms late, never kept up. Their own gain was not measured.
