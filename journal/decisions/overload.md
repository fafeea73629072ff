# Overload

Four investigations, oldest first.

## Stable under overload

### Problem

On [64 machines](../measurements/reference-load.md), a machine that was short of CPU looked like a bad relay, and repair added
duplicates until whole regions never recovered. A [budget for duplicates](regional-relays.md#congestion-collapse) inferred
congestion from its effect, which shows only after the queueing delay.

The link model was wrong too. It had one queue per node, fixed each frame's delay when it was sent, and never dropped. It now
has a queue per connection, shares the current rate fairly among them, and drops as a relay does. The baseline below ran in it.

### Options

Only the last was built.

- **Never duplicate a source that is still sending.** One slow relay would hold back its region.
- **Probe the round trip.** A slow relay reads the probe late, which looks like a queue at this end.
- **Read the socket's backlog.** That sees a slow CPU, but not a slow link.
- **A timestamp in each write.** It costs 5 bytes, and gives each connection's one-way queueing delay. While most bytes are delayed,
  the link is full of first copies, so a request gains nothing. Afterwards, what is missing is not on its way.

It replaced the budget, its reservations, the stretched stall timeout, and the rules for streaming chains, slow sources and common lag.

### Simulated results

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

### The cascade on cold connections

On 16 machines with CPU to spare, 2 of 7 runs stayed seconds behind after the load had started. With slow start in the
model, a tenfold step of the load does the same: 1,320 ms and 12.4 copies across regions after 3 s, against a minimum of 3. Every node
of a region tried one remote peer after another, and each trial put megabytes on a cold connection, which was then late too.

Now only a lane's relay leases from another region, peers of the same rank go first, and silence includes a round trip.
Together that gives 342 ms and 3.5 copies.

### Real machines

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

### Wrong guesses

- Duplicated bytes were taken for the whole cost. Reading the code showed that a node 70 ms behind also fetched a certificate for every chain
  every 70 ms, which at 64 nodes is up to 33,000 signatures a second.
- A relay that drops for a slow peer was thought harmless. If all nodes are slow, nobody near has the dropped batch, and all ask
  its signer. The queue now holds weak references beyond 4 MiB, which keep no batch in memory.
- A congested node first judged no peer as lagging. On 64 machines two slow relays then held back their region, probably for that reason.
  Leaving them unconditionally was wrong too, as the fourth row shows: each move replays a queue.
- Congestion first ended at a fixed share of delayed bytes. Fair sharing puts the whole queue on the busiest connection, so the state
  flapped, and each flap moved feeds.

Overload levels were added because 3 of 64 machines, with timers 12 to 40 ms late, never kept up. Their own gain was not measured.

## Overload and catch-up on one machine

### Problem

On virtual machines of 8 cores that sustain 99,000 messages/s on 4 nodes, `scenarios/overload.toml` kept only 68 to 88% of that under
overload, and nodes took up to 625 MiB. `stall.toml` and `absent-member.toml` began to fail when direct I/O became the default.
Each figure below is one run, on one of two machines. The variants were not alternated three times.

### Overload

| Variant, with direct I/O | Completed at 300,000/s offered | Peak memory, MiB |
|---|---|---|
| Before | 68% of its best phase | 595 |
| Without huge pages | 72,700 | 561 |
| A window of 8 MiB; of 4 MiB | 74,300; 81,800 | 407; 405 |
| Batches of 128 messages | 98,800 | 625 |
| Batches of 256 KiB, the default purge delay and prefetching | 82,200, 76,200, 87,700 | 599, 567, 590 |
| The same without prefetching, and reorder buffers of 56 MiB instead of 192 | 91,700, 72,800 | 468, 463 |
| The last with buffered writes | 97,100, 84,200 | 444, 414 |

A smaller window would throttle a sender across regions, so the batch size and the reorder buffers changed. The first guess, the
allocator's purge delay, was wrong. Of the last four runs, the one with 84,200/s missed 90% of its best phase. The one with 72,800/s
passed only because its best phase was 74,100/s.

Eight more runs of the final variant kept 99, 84, 80, 75, 71, 70 and 62%, and 94% on a machine whose best phase was only 73,700/s. The
last five ran under a profiler. **So the 90% are missed in most runs.** The profile is flat, and the machine goes from 6.0-6.9 to 6.7-7.6 busy
cores. Publishers then outrun the subscribers, which share those cores: the completion p99 exceeds the receipt p99 by 4.4 s. Counted until
the backlog has drained, the same runs complete 96,000 to 106,000/s, except on the slow machine. Disk writes also rise from 850 to
1,400 MB/s, more than the receipts explain. Shards or carry files are the suspects; that was not checked.

### Direct I/O

| Scenario | Buffered | Direct | Direct, with `POSIX_FADV_WILLNEED` for 4 MiB after a read |
|---|---|---|---|
| `stall`: seconds until current, at most 30 | 21.4, 25.4, 21.4, 23.5, 19.8 | 30.4, 38.4, 25.1 | 39.9, 38.4 |
| `absent-member`: refusals, none allowed | 0, 0, 0 | 9, 5 | 8, 0 |

With direct writes, catch-up and compaction read from the one disk that all nodes of these scenarios write to. The guess that they
only lacked read-ahead was wrong, and prefetching was dropped. Writes are buffered by default again. Not tried: buffered writes while a peer lags.

## Throttling the heaviest firms

### Problem

The only feedback to a sender was its window, which the fastest quorum opens. On 64 machines, a firm that offered 150,000 messages/s more got
41,000/s accepted and no refusal. The median subscriber's p99 stayed at 418 ms, but six machines fell behind, and the other firms' completion
p99 was 9.6 s. `scenarios/overload.toml` has the same cause on one machine: in its last phase the slowest node lagged 0.7 s and its subscriber 5.3 s.

### Options

Only the last was built.

| Option | Verdict |
|---|---|
| Overloaded nodes delay their own acks | It takes `n-q+1 = 22` of them to slow a chain, and 6 were overloaded. |
| A smaller window | The rate then falls with the round trip, so liars or packet loss would throttle the busiest honest firm. |
| A fixed rate per firm | It must exceed the busiest firm's 11,700/s, and would hold a firm to that in an idle committee too. |
| Wait for every peer's `delivered` heights | They do not show subscribers, and a stalled peer looks like an overloaded one. |
| **Lag reports, a guaranteed total, and max-min shares** | Rule C2. Any one node can slow the others, so a floor bounds what a liar gains. |

The limit is the measured total times `(400 ms + 150 ms) / (400 ms + lag)`. The measured total, an average over a second, acts as the
integral term, so the controller has no other state. Senders and ackers use one token bucket per chain: an honest sender stays within it, and
a liar's window fills with batches that wait for their acks.

### Simulated results

The run of `flood_of_one_firm_is_slowed_to_what_the_slowest_node_carries`, one seed: 10 nodes, 5.9 MB/s, 7.8 MB/s guaranteed, a flood of 7 s.
The figures are the other firms' p99 in the worst second, and in the third second after the flood, in ms. Without a flood it is about 135.

| CPU of the slow node, as a multiple of the load | Flood | Not throttled | Reports from 80% of the guaranteed rate | From 12.5% |
|---|---|---|---|---|
| 1.3 | 6 MB/s | 3,713; 2,180 | 706; 135 | 449; 133 |
| 1.45 | 6 MB/s | 2,115; 1,389 | 1,444; 132 | 642; 131 |
| 1.6 | 6 MB/s | 1,553; 132 | 852; 131 | 526; 129 |
| 1.3 | 13 MB/s | 7,539; 6,365 | 1,319; 130 | 427; 132 |
| 1.45 | 13 MB/s | 6,303; 4,854 | 3,238; 1,540 | 1,247; 129 |
| 1.6 | 13 MB/s | 5,248; 3,521 | 1,796; 129 | 1,494; 130 |

The threshold of 80% was a wrong guess: a lagging node measures only what it manages to handle, and fell silent when it was worst off.
The remaining peak is the flood's start, before the first report.

### 64 machines

The reference load, and 150,000 messages/s more from one firm for 30 s. One checked run per row, on unselected machines.

| Build | Flood | Accepted per second | The others' completion p99 in ms: before; during; the next 5 s; later |
|---|---|---|---|
| Reports from 80% | Honest | 31,700 | 576; 813; 534; 369 |
| | Lying, and sent to only some nodes | 22,000 | 1,115; 1,064; 422; 376 |
| From 12.5% | Honest, 7 refusals | 27,000 | 933; 1,436; 937; 495 |
| The same, with 30 ms intervals | Honest, 8 refusals | 29,500 | 386; 773; 429 |

The first build refused a backlog of over 1 s, which never happened: a client's quota of 48 MiB is less than a second of its share.
The largest backlog is now refused whenever the queue has not drained for 3 s.

**The target of 700 ms is missed.** The controller runs the slowest machine at its limit, so a further slowdown of that machine becomes lag
at once. In the run with 1,436 ms, the median second had 582 ms. Not tried: staying at the guaranteed rate for longer after a report.

The throttle also has a price. In `reference-burst.toml`, one machine that lost 1.8 cores held the committee to 66,000/s, so the heavy firms
queued, and even the median subscriber's p99 was 13.7 s.

### One machine

Four nodes on 8 cores, alternating runs. Figures are thousands of messages per second.

| Scenario | Not throttled | Throttled |
|---|---|---|
| `overload`, completed in the last phase; limits last 2 s | 108, 127, 114, 104, 90 | 123, 118, 121, 117, 124 |
| ... the slowest subscriber's lag | 0.4 to 3.0 s | 0.2 to 0.4 s |
| `local-throughput`, median and range of 5; limits last 2 s | 141 (128 to 143) | 125 (119 to 139) |
| ... of 8; limits last 150 ms | 131 (95 to 150) | 133 (128 to 152) |

That machine sustains more than the scenario's third phase, so both builds kept 90%. On a busy one that sustains about 95,000/s, five throttled
runs kept 100, 97, 96, 100 and 100%.

The loss of 11% probably came from a lag in the first second, while the measured rate was still low.
Ending every limit after 150 ms removed it, but whole windows then left at once: `overload.toml` took 534, 463 and 483 MiB, against 371 to 466
before and a limit of 512. A limit now ends early only within one region, and while the measured rate is below the guaranteed one.
Five runs of that on the busy machine kept 100, 100, 100, 98 and 100%, in 375 to 466 MiB. `local-throughput` was not measured again.

## Telling a flood from growth

### Problem

One lag target and one floor served two cases badly. On 64 machines, a flood kept the total at the guaranteed rate, which machines with 2 cores of
steal cannot carry: the others' p99 was 773 ms, and 2.0 s with a liar. When all firms grew, one such machine held them to that rate, and max-min fairness
left the backlog to the busiest firm: 26 s for the burst, and 9.9 s at 80,000 messages/s.

### Options

| Option | Verdict |
|---|---|
| A higher guaranteed rate | 400 MiB gave 732 ms at 90,000/s, but limits no flood. |
| A higher target for the highest lag | Not built. A flood would then cause that lag. |
| The lag of `f+1` nodes, or a cap on each report | Not built. False reports would cost nothing, but a liar that grows slowly could leave a few adequate machines behind without bound. |
| A firm floods above a fixed share | Not built. The window holds a flood to 44%, and the busiest of four Zipf firms has 48%. |
| **A firm floods above its own usual share; the mean lag limits the total** | Rule C2. |

The total limit now starts from a rate measured over 250 ms, which replaced the short lifetime of limits within one region.

### Simulated results

```sh
cargo run --profile simulation -p rivenhall-simulation --example overload_latency -- --seed 1 --flooding-node 14 --seconds 30 --liar
cargo run --profile simulation -p rivenhall-simulation --example overload_latency -- --seed 1 --slow-cores 1.8 --warmup-seconds 20
```

16 nodes in two regions carry the reference load, scaled down. Two machines at a time are slow, each for 6 s. In the flood runs they barely carry
the load itself, whose worst seconds reach 430 to 980 ms. Figures are ms, for seeds 1, 2 and 3.

| Rule | Honest flood: the others' p99 | Lying flood | Doubled load for 10 s: slowest message |
|---|---|---|---|
| The highest lag | 1,537; 1,675; 1,897 | 1,814; 1,894; 2,060 | 9,348; 8,836; 9,175 |
| **Shares, and a mean lag of 500 ms** | 958; 791; 1,186 | 861; 1,735; 850 | 3,215; 2,776; 2,663 |
| The highest lag; guaranteed rate 11% higher | 1,959; 2,011; 1,932 | 2,017; 2,479; 2,214 | 8,460; 8,506; 6,932 |
| Shares, and 150 ms; guaranteed rate 11% higher | 1,272; 1,273; 1,422 | 1,487; 1,480; 1,576 | 2,805; 7,124; 4,477 |

The higher rate was a mistake: the model's large messages lack the fixed cost per message. **The floods miss 700 ms in this model.** They still add
about a tenth to the load. The 1,735 ms come from the first seconds: a liar sends a whole window, which no ack can prevent.

Single runs of an earlier build with a 10 s flood, honest and lying, gave 1,853 and 1,217 ms with a limit that doubles each second, and 1,459 and
1,153 ms with 3 s. Halving four times as fast gave 1,747 and 1,151 ms, and was dropped. A limit that never grows gave 1,483 ms for the honest flood.

### Real machines

One run on 64 machines, with a mean lag of 150 ms, lacked the busiest node, so the load was 39,000/s. An honest flood got 18,300/s and 5 refusals, and
the others had 463 ms before, 701 ms during and 491 ms after it. Its burst took 9.1 s, although the throttle hardly acted: two machines lagged by 4 s,
and some messages waited 6 s, apparently before they reached a node.

One run of the final rule (00f613c) had a lying flood for 25 s. The liar got 249,000 messages certified in the whole run, and the others had 534 ms before, **640 ms**
during and 468 ms after it. Steps of 10 s at 70,000, 80,000 and 90,000/s then gave 2,217, 1,663 and 847 ms. The two sampled nodes throttled nothing
in them; machines with 2 cores of steal set those figures, and the median subscriber had 357 to 408 ms.

On 8 cores of a busy machine, five runs of `overload.toml` kept 100, 96, 100, 100 and 100% in 442 to 492 MiB. `local-throughput` gave 79,200, 108,200 and
92,800 messages/s, alternating with 78,400, 92,600 and 107,400 at 6fd038e; other changes lay between the two. A liar that ignored its throttle, beside
30,000/s on 4 nodes with 90 MiB/s guaranteed, caused 324 ms instead of 602, in one run each.

### Wrong guesses

- **The 8 s at 100,000/s without the throttle were not the window or a socket.** That run had a disk budget of 3 GiB, of which a sender may have
  12 MB undelivered. The busiest node had that much in flight and 30 MB queued. The reference budget allows 24 MB.
- A margin of an equal share is 25% with four firms, and grew into the usual share. It is now 2%.
- The total limit raises the shares of the light firms, which then counted as flooding.
- A follower measured its catch-up as load, and could slow its own firm. It now sets no limits.
- **Requiring two delayed connections for congestion** would stop one liar from faking it. But one busy sender on a full link looks the same, and its
  batches were then requested twice. It was dropped, and the limit stays.

Not tried: reading a peer's connection no faster than its limit, against the liar's first window; dividing the total by usual shares.
