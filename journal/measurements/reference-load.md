# Runs on 64 machines

## Problem

The target is a completion p99 of 310 ms at 50,000 messages/s on 64 machines of 4 cores. With relays the
simulator, which has no CPU or bandwidth limit, gave 286 ms. Real machines do not sustain that rate.

## First runs

One run per row, 35 to 75 s long. All but the last seconds precede the log's wrap, so spare segments were
still being filled with zeros. A cell is the completion p99 in ms at that rate.

| Nodes | Settings | 10,000/s | 20,000 to 25,000/s | 40,000/s | 50,000/s | Bytes across regions |
|---|---|---|---|---|---|---|
| 16 | BBR | | 393 | | | 9.7 x |
| 16 | CUBIC | | 856 | | | 8.9 x |
| 64 | CUBIC, direct I/O | 301 to 314 per second | | | Over 20,000 | 42 x of what completed |
| 64 | The same, 20 ms intervals, a ramp | 324 to 328 per second | 355 | 474 | Over 11,000 | 18 x |
| 64 | [Congestion rules](../decisions/regional-relays.md); BBR, buffered | 367 | 569 | | 26,990 | 19 x |
| 64 | Congestion rules; CUBIC, direct I/O | 322 | 385 | | 28,270 | 18 x |

The third and fourth runs were stopped before they had drained, so they are not checked runs.

## What they show

- **The fixed cost is the largest.** At 10,000/s a node already takes 1.2 cores and its machine 2.1, for
  9,300 signatures a second and their frames. Doubling the intervals saved about 0.2 cores. Latency starts
  to rise at 2.5 cores a machine, and machines level off at 3.0 to 3.3.
- **The profile is flat.** One machine at 50,000/s: the node's own code 21%, system calls of node and
  clients 16%, the tunnel 15%, kernel workers 9%, the clients' code 5%, idle 21%. The top function,
  `memmove`, has 3%.
- **Overload feeds itself.** A slow machine looks like a bad relay, and fetches, new sources and replays
  then add duplicates. Nodes of a lagging region took 5 to 7 times the cross-region bytes of the others.
  The congestion rules cut that to under 3 times and memory from 997 to 665 MiB, but not the collapse.
- **A wrong guess:** BBR's pacing was suspected of a 57 MB/s ceiling per chain between 4 machines.
  `stall.toml` at 50,000/s then kept up on one set of machines with BBR, fell behind on another with BBR,
  and fell behind on two with CUBIC. The machines differ more than the algorithms; their disks are the
  next suspect.
- CUBIC and direct I/O together beat the defaults in one pair of runs, and CUBIC alone lost at 16 nodes.
  That does not separate them, so the defaults are unchanged.

## Against the baseline

`local-throughput.toml` on 8 cores, three alternating runs of default builds, 56f7b0e against 54e43ca:
11.72 (11.61 to 11.75) against 10.55 (9.91 to 10.87) µs per message and node, and 108,300 against 124,200
messages/s. The later commit also does retention.

## Second series

After [key tables](../decisions/signature-verification.md), [20 ms intervals](../decisions/pacing.md), [overload handling](../decisions/overload.md) and the
[BBR restart](../decisions/congestion-control.md), a node takes 0.66 cores at 10,000/s instead of 1.26, and 1.1 at 50,000/s. The
machines were now the best 8 of 10 per region, so the two series do not isolate the code's gain. Each run starts at
50,000/s and measures 120 s. `docs/design/performance.md` has the stepped run and the faults.

| Log | Completion p99, ms | Memory, MiB | Remark |
|---|---|---|---|
| Buffered, c5573c1 | 3,210 | 798 | 7,446 ms while the log grew |
| Buffered | 19,750 | 1,078 | 26,690 ms while the log grew |
| Direct | 38,250 | 386 | A subscriber fell behind while its machine was profiled. Not drained, so not checked. |
| Direct | 19,450 | | |
| Direct, 512 MiB batch cache | 33,250 | 1,179 | |

`scripts/stage_latency.py` (at 73f6dfe; the report of the testbed has replaced it) splits the time up to the last node's delivery, from logs written with
`RUST_LOG=info,stage=trace`. It excludes the subscriber. Cells are p50 / p99 in ms, for the first and third run.

| Stage | Buffered | Direct |
|---|---|---|
| Propagation | 236 / 266 | |
| Sender's commit | 1.8 / 9.5 | |
| Relaying the batch | 20 / 99 | |
| Waiting for the ack interval | 7 / 21 | |
| The ack's commit | 1.7 / 8.7 | |
| Relaying acks, and delivery | 55 / 2,684 | 36 / 107 |
| The delivery's commit | 3 / 33 | |
| Total | 320 / 2,911 | 306 / 360 |

**The bottleneck is the spare CPU of the slowest machine.** Of 4 cores, the tunnel takes about 1.2, the node 1.1 and the
clients 0.24. A node or subscriber that falls behind must read from disk or fetch, which costs more than keeping up.

| Also tried | Result |
|---|---|
| Sending directly, without relays | p99 310 ms at 10,000/s and 634 ms at 25,000/s; 71.5 times the payload crosses regions |
| Plain TCP between all machines (`experiments/tcp_mesh.py`), on another set | Median 261 MB/s a machine; the two slowest 97 and 197 |
| One runtime thread | 0.16 cores less |

Mistakes that cost runs:

- Disk budgets of 1.4 to 2 GiB throttled the senders, and deletion read whole batches when the log wrapped. The latter is fixed.
- An incremental build without link-time optimization overstated the CPU cost.
- The failure scenario has no named consumers, so nothing held back retention for the subscribers of returning nodes.
  Two of them got the error for deleted history, and the run failed its check.

## Third series

Selecting machines did not help, because the hypervisor's steal moves between them. This series takes machines as they
come, with a named consumer on each. The report now separates a node's lag behind the leading node from its subscriber's
lag behind it, and gives steal per machine and second. Every run drained and had no violation.

Scenarios are `scenarios/reference*.toml`. The "mix" has starvation for 30 s, extra clients for 20 s and a flood for 20 s
in a row, so one phase's backlog can reach the next. "Short" runs last 70 to 95 s, most with a 3 GiB budget. Node cores are the median
node's, and steal is the worst machine's mean in cores, in the phase without a fault if there is one. Some runs were profiled for 6 s
on up to eight machines. **Steal differs more between runs than most changes gain,** so a single pair of rows proves little.

| Run | Commit and change | Scenario | Completion p99, ms | Node cores | Steal |
|---|---|---|---|---|---|
| 1 | 4ccb195 | clients | first pass 729; no fault 358; clients start 34,850; extra clients 31,200; flood 9,568; next 5 s 8,541; then 5,908 | 0.87 | 1.1 |
| 2 | 4ccb195 | starvation | first 20 s 1,898; 20 to 70 s 1,706; starved 37,620; jump 9,551 | 0.94 | 1.8 |
| 3 | gRPC thread, byte scheduler, shared filters | mix | first 20 s 1,237; 20 to 60 s 12,080; no fault 10,480; starved 24,090; extra clients 20,590; flood 13,980 | 0.93 | 1.8 |
| 4 | The same with direct I/O, 384 MiB cache | short | first pass 765; no fault 454; starved 3,153 | 0.96 | 1.2 |
| 5 | The same, buffered | short | first pass 604; no fault 636; starved 6,656 | 0.95 | 1.5 |
| 6 | The same | clients | first pass 779; no fault 514; clients start 32,530; extra clients 30,640; flood 52,640; next 5 s 54,240; then 54,090 | 0.91 | 1.7 |
| 7 | The same, cycling through thread counts and wake-up delays | reference | first pass 29,190; no fault 27,950 | 0.89 | 2.1 |
| 8 | As run 6 | return | first pass 712; no fault 526; away 16,820; catch-up 18,630; current after 66 s | 0.93 | 1.3 |
| 9 | 3300ddb: following, reconnect fixes | mix | first 20 s 3,822; 20 to 60 s 4,834; no fault 1,656; starved 5,273; extra clients 3,401; flood 7,806 | 0.93 | 1.6 |
| 10 | 3300ddb | return | first pass 627; no fault 550; away 21,050; catch-up 22,060; current after 70 s | 0.91 | 1.3 |
| 11 | First throttle | short flood | first pass 576; flood 813; next 5 s 534; then 369 | 1.02 | 1.6 |
| 12 | The same | short lying flood | first pass 1,115; flood 1,064; next 5 s 422; then 376 | 1.03 | 1.3 |
| 13 | a5bd973: IFMA, cheaper tally, paced compaction, no throttle | mix | first 20 s 569; 20 to 60 s 553; no fault 491; starved 6,922; extra clients 1,348; flood 3,439 | 0.81 | 1.6 |
| 14 | a5bd973 | return | first pass 935; no fault 538; away 484; catch-up 3,217; current after 59 s | 0.82 | 1.6 |
| 15 | About run 9, cycling through pacing variants | reference, 3 GiB | first pass 4,464; no fault 13,480 | 0.95 | 1.3 |
| 16 | 591d45f: throttle | clients | first pass 1,476; no fault 933; clients start 3,132; extra clients 6,767; flood 1,436; next 5 s 937; then 494 | 0.81 | 1.5 |
| 17 | a1c18bc | liars | first pass 5,322; liars 2,734 | 0.94 | 1.5 |
| 18 | a1c18bc | failure | first pass 2,818; the cut 2,541; only a quorum 510; catch-up 2,722; then 1,585 | 0.88 | 1.5 |
| 19 | a1c18bc | burst | first pass 939; burst 26,230; next 20 s 22,770 | 0.91 | 1.8 |
| 20 | 0d1ac86: 30 ms intervals | reference | first pass 12,050; no fault 31,130 | 0.75 | 1.8 |
| 21 | 0d1ac86 | clients | first pass 965; no fault 386; clients start 3,633; extra clients 911; flood 772; next 5 s 429; then 582 | 0.76 | 1.6 |

Run 20 was decided by one machine with lasting steal. The whole set was then exchanged, which is a selection of a
kind, so that run stays among the published figures. The second set had as much steal.

| Run | Commit and change | Scenario | Completion p99, ms | Node cores | Steal |
|---|---|---|---|---|---|
| 22 | 0d1ac86 | starvation | first 20 s 3,894; 20 to 70 s 2,573; starved 752; jump 670 | 0.70 | 1.1 |
| 23 | 02eb23b | ramp | first pass 2,650; 1,000/s: 1,222; 10,000/s: 332; 25,000/s: 353; 50,000/s: 356; 60,000/s: 476; 70,000/s: 2,082; 80,000/s: 9,921; 90,000/s: 19,380; 100,000/s: 14,330 | 0.72 | 1.4 |
| 24 | 02eb23b | absent | first pass 815; no fault 412; away 7,293; current after 64 s | 0.73 | 1.8 |
| 25 | 02eb23b | return | first pass 857; no fault 458; away 893; catch-up 804; current after 58 s | 0.72 | 1.8 |
| 26 | 02eb23b, `guaranteed_rate` 400 MiB | short ramp | first pass 630; 60,000/s: 441; 70,000/s: 796; 80,000/s: 1,088; 90,000/s: 732; 100,000/s: 8,048 | 0.82 | 1.6 |
| 27 | 02eb23b | return-shards | first pass 684; no fault 548; away 5,910; catch-up 19,790; current after 116 s | 0.76 | 1.9 |
| 28 | 02eb23b | lying-flood | first pass 765; flood 2,044; next 5 s 498; then 386 | 0.82 | 1.6 |
| 29 | 02eb23b | short, with loss on all links | first pass 1,382; 0.1% loss: 420; 1% loss: 577 | 0.82 | 1.2 |
| 30 | 2a4e2a0 | reference | first pass 629; no fault 634 | 0.74 | 1.7 |
| 31 | 2a4e2a0 | reference | first pass 7,621; no fault 727 | 0.73 | 1.6 |
| 32 | 2a4e2a0 | reference | first pass 2,501; no fault 900 | 0.71 | 1.3 |

### What the records showed

- **The subscriber's stream starved first.** In runs 1 and 2, nodes that lagged by 0.1 to 1.5 s had subscribers 9 to 34 s behind.
  From run 3 on, the lag of slow machines is mostly in the node.
- **A node that lagged by 0.5 s stopped.** In run 3 one held 50 to 400 ms for 14 s under 2 cores of steal, and then delivered
  nothing for 6 s while its CPU use rose. With following (run 9), such a node loses 3 to 5 s and then about holds its lag. It still
  costs more CPU than a live node, 1.1 to 1.4 cores against 0.85, so it gains only once the steal ends.
- **Extra clients collapsed in the client.** A call that timed out dropped its connection, and each new connection parsed the
  committee file again: 1.7 cores in run 3. Behind that were a queue of receipts (run 13) and a whole-stream subscriber that fell
  to 4% of its rate (run 16). Starting 3,000 clients at once still costs 3 to 4 s.
- **Compaction took 0.5 cores on every node at once** (runs 8 and 10). Paced, it takes 0.15 to 0.2, which can still push
  one machine with steal behind (run 24).
- **A flood is bound by its window,** at about 40,000 messages/s, and that alone overloads the few slowest machines.
  The throttle protects them, but it cannot tell a flood from honest growth: its lag target of 150 ms is below what steal causes, so it is
  nearly always active above `guaranteed_rate`. In run 23 no node lagged by more than 0.5 s while receipts took 19 s; run 26 is the same without it.
- **One run is unexplained.** In run 14 some messages had no receipt for 7 s, while one node sent 281 fork probes without a liar present.
  It did not recur in run 25.
- **Direct I/O saved no CPU** (runs 4 and 5: 0.96 and 0.95 cores).

Run 15 changed pacing every 10 s. Lagging nodes spoiled its completion figures, so these are the median subscriber's p99, from three slots each:

| Pacing | p99, ms | Node cores |
|---|---|---|
| 20 ms intervals | 340 | 0.91 |
| Batches by deadline | 319 | 0.99 |
| Relays flush after 4 ms | 324 | 0.94 |
| 10 ms intervals | 345 | 1.16 |
| Two paths for acks | 344 | 0.95 |
| 30 ms intervals | 342 | 0.80 |

Mistakes:

- The flood of run 13 was first blamed on the throttle, which that commit lacks.
- The machines of run 18 were away for 42 s instead of 30. Its catch-up figure may include returned nodes that fell behind again.
- The first step of run 23 contains 2 s of one node's backlog; its median second had 325 ms.
- In the return scenario the load ends 50 s after the return, so longer times are too low.
- Two starts failed before any load: one lacked its binaries, and one missed its start time.
- The lying flooder of run 28 is the production node behind a filter, so it still refused its own clients. A liar that ignores
  the throttle was not run on these machines.
- Node 11 of the second set lagged by up to 2.6 s in several runs with little steal. The cause was not found.

`power-loss-hosts.toml` passed at 2a4e2a0: 7 machines lost power together five times, and all 750,000 messages completed.

The second series' published figures, which these replace, on selected machines: 326, 354, 382, 380, 771 and 979 ms at 1,000,
10,000, 25,000, 40,000, 50,000 and 60,000/s; a burst completed within 30 s; 21 liars gave 39 to 49 s; 21 nodes were current 51 to 92 s
after 43 s away; two regions cut off from each other gave 801 and then 489 ms, which was not repeated.

## The stall of 7 s with 281 fork probes

Compaction had fallen behind on n6. Its free space fell from 1,993 to 1,094 MB, where it reached the limit for publishing.
Commit 8f9c879 addresses that.

## Fourth series

Every set of machines is listed. Two of them had an older CPU and much more steal. All runs drained without a violation, unless the row says otherwise.
Latencies are completion p99 in ms.

| Set | Commit | Run | Result |
|---|---|---|---|
| A, older | 6fd038e | 184 s with 3 GiB; 30 s | Over 100 s and 16 s. 11 machines and one did not drain. Nodes took 1.1 to 1.4 cores. A plain TCP mesh gave seven machines 71 to 115 MB/s. |
| B | 9322027 | Return | First 20 s 1,679; to 65 s 3,943; no fault 2,153; away 1,626; catch-up 7,834; current after 56 s |
| B | 9322027 | Direct I/O | First 20 s 1,838; periods of 15 s after the wrap 536 to 1,016. The slowest mean commit in the first 20 s was 24 ms, against 150 ms buffered. |
| B | 9322027 | Liars, 3 GiB | Collapsed to 20,000/s, and did not drain |
| C | 9322027 | Host 0 missed the start, so 39,000/s | Flood 701; burst 8,404 |
| C | 9322027 | Clients | Host 0's record was lost, so it is unchecked |
| D | 00f613c | Mix | First 20 s 3,409; clients start 540, then 455; lying flood 640; 70,000/s 2,217; 80,000/s 1,663; 90,000/s 847 |
| D | 00f613c | Liars | 11,230 |
| D | 00f613c | 45 s away, 3 GiB | Away 782; catch-up 1,272; current after 32 s |
| E, older | 00363cf | 1,500-byte packets | 5,000/s 1,077; 10,000/s 603; 15,000/s 3,900; 20,000/s 10,380 |
| 1, 2, 3 | 93c35bb | Reference | 2,344; 1,720; 1,971, at 0.62 to 0.66 cores |
| 1 | 93c35bb | | Absent 3,533 (5,738 before the fault); failure 1,562, 478 and 3,901; liars 1,433; burst 9,750 |
| 2 | 93c35bb | | Return 3,835 and 4,747, current after 58 s; clients 566 (993 before them); flood 4,160, then 8,801 and 10,770; ramp 441 at 10,000/s to 29,270 at 100,000/s; slow link 1,367 |
| 3 | 93c35bb | | Starvation 2,849, 2,834 and 1,137; shards 4,110 and 15,160, current after 64 s; lying flood 1,073; cut 525 |

**The headline is worse than in the third series (634 to 900 ms), although a node takes 11% less CPU.** The median second is the same,
404 to 442 against 415 to 433 ms. Each p99 comes from one or two episodes of 5 to 25 s on one machine. The machines differ, so these runs do not show
whether the code or the hosts got worse. A node's lag, by its machine's steal over the preceding 5 s, in the three reference runs of each series:

| Steal, cores | Third series: seconds; median lag in ms; seconds above 500 ms | Fourth series |
|---|---|---|
| 1 to 1.5 | 1,254; 28; 0 | 938; 30; 8 |
| 1.5 to 2 | 600; 36; 0 | 355; 47; 11 |
| Above 2 | 104; 53; 0 | 83; 90; 15 |

That suggests a regression, but other runs of the third series had worse episodes, and fewer wake-ups lower the steal that the same host causes.
Wake-up moderation is an unlikely cause, because it is off at a congested node.

Both builds then alternated on one more set, the new one first. Each run had a 3 GiB budget, a first pass of 25 s, and 30 s after it.

| | 6fd038e | 93381a8 |
|---|---|---|
| Completion p99 after the first pass, ms | 499, 487, 1,412 | 473, 602, 408 |
| Median second's p99, ms | 364, 365, 358 | 384, 387, 382 |
| Node cores; machine cores | 0.73; 1.77 to 1.81 | 0.63 to 0.65; 1.59 to 1.65 |
| First pass p99, ms | 610, 526, 710 | 4,083 on fresh disks, 854, 3,277 |
| Highest steal in the first pass, cores | 1.3, 1.4, 1.5 | 2.1, 1.2, 2.0 |

So the new build trades 20 ms in the median second for 12% of the CPU, and its tail after the first pass is no worse in these short runs.
**Its first pass was worse in all three pairs,** twice with more steal. That is unexplained.

Stages of the second reference run, up to the last node's delivery:

| Stage | p50, ms | p99, ms |
|---|---|---|
| Propagation | 236 | 266 |
| Sender's commit | 1.4 | 11 |
| Relaying the batch | 24 | 95 |
| Waiting for the ack interval | 9 | 49 |
| The ack's commit | 1.4 | 10 |
| Relaying acks, and delivery | 46 | 1,487 |
| The delivery's commit | 7 | 61 |
| Total | 326 | 1,728 |

The median node's workers take 0.40 cores, its clients' thread 0.14, its log 0.08 and maintenance 0.02. The tunnel causes about 17,000 wake-ups
a second, and the node 3,400.

Mistakes:

- The disk of `reference-slow-node` was capped 20 s late, outside its declared outage, so that row has no completion figure.
  The slowest other subscriber had a p99 of 958 ms meanwhile, and the median one 798.
- In `reference-loss-silent`, the liars' time counts from the start of their process, so they were silent from the first second of load.
  Certification took 2 to 5 s, and a 3 GiB budget lets a sender have only 12 MiB in flight.

## Untried

Read-ahead for lagging subscribers with direct I/O; machines with 8 cores.

## The tables of 93c35bb, before confirmations

`scenarios/reference*.toml` at commit `93c35bb`, on [separate machines](../../docs/design/testing.md#many-machines) of 4 cores, with a named consumer on each.
The runs used three sets of machines, from which none was discarded. Traffic passes through tunnels that use the same cores.
The propagation floor is 259 ms, and clocks were up to 10 ms apart.

The hypervisor takes about 0.2 cores from the median machine (**steal**), and for seconds or minutes 2 to 3 from a few. A machine needs
1.75 cores for node, clients and tunnel, so those few fall behind. Completion waits for the last subscriber, so **they set p99**.
The tables therefore also give the p99 of the median subscriber. Latencies are in ms.

### The reference load

**The goal of 310 ms at 50,000 messages/s is not met.** Each set of machines measured 120 s, after a first pass of 70 s
in which the log grows. No message was refused. Bytes across regions are relative to the payload.

| Set | p50 | p99 | p99.99 | Median second's p99 | Median subscriber | First pass p99 | Node cores, median (highest) | Memory | Across regions |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 335 | **2,344** | 2,835 | 408 | 333 | 7,688 | 0.62 (0.94) | 668 MiB | 8.2 x |
| 2 | 357 | **1,720** | 2,582 | 442 | 353 | 2,864 | 0.66 (0.89) | 537 MiB | 8.6 x |
| 3 | 332 | **1,971** | 2,748 | 404 | 340 | 5,992 | 0.66 (0.93) | 605 MiB | 8.5 x |

Three runs of 30 s on another set, at commit `93381a8` with a 3 GiB budget, had a p99 of 473, 602 and 408 ms.

A node receives 107 MB/s. A plain TCP mesh (`experiments/tcp_mesh.py`) gave the median machine of these sets 306 to 348 MB/s, and
the slowest 81 to 157. On an older and more contended set, where it gave four machines under 90 MB/s, an earlier commit
**did not sustain the load**.

### Faults

Each case ran once at 50,000 messages/s. "Current" is the time from a node's return until its subscriber has caught up.
No node took more than 877 MiB.

| Scenario | Case | Completion p99 | Median subscriber |
|---|---|---|---|
| `starvation` | The first 20 s, on disks that were never written | 2,849 | 701 |
| | 8 machines lose half of every core for 60 s | 2,834 | 396 |
| | A jump from 100 to 60,000/s | 1,137 | 375 |
| `absent` | One node is away for 120 s. The others take 0.06 cores more, on average. | 3,533 | 357 |
| `return` | One node is away for 60 s | 3,835 | 382 |
| | It is current after 58 s | 4,747 | 415 |
| `return-shards` | The same from shards, with a 3 GiB budget: current after 64 s | 15,160 | 404 |
| `clients` | 1,000 publishers and 2,000 filtered subscriptions on the busiest node | 566 | 346 |
| | One firm offers 150,000/s more, of which 5,800/s pass | 4,160 | 350 |
| `lying-flood` | The same through a liar that sends to only some nodes | 1,073 | 354 |
| `liars` | 21 nodes lie | 1,433 | 859 |
| `failure` | 21 machines are cut off and lose power. The slowest message takes 1,963 ms. | 1,562 | 1,427 |
| | Only a quorum runs | 478 | 442 |
| | They return after 30 s, and are current after 10 to 43 s | 3,901 | 682 |
| `burst` | 100,000/s for 10 s. The slowest message takes 11 s. | 9,750 | 5,403 |
| `cut` | Two regions cannot reach each other, from 5 s into the cut | 525 | 328 |
| `slow-node` | One node has 80 Mbit/s, and does not count | 1,367 | 491 |
| | One node's disk has 10 MiB/s: no valid run | | |

With 21 faulty nodes every quorum needs all other machines, so the slowest one delays every subscriber.

![Completion latency while 21 nodes fail and return](latency-failure.png)

In `failure`, the machines are cut off at 75 s and return at 105 s. Their publishers fail with them, which leaves 29,000 messages/s.
Completion excludes their subscribers until they are current. The peak before the failure is one slow machine.

### Other rates

`reference-ramp`, one run with 10 s per rate. One machine with 1.3 to 2.2 cores of steal set every p99.

![Completion latency against the offered rate](latency-load.png)

| Messages/s | Completion p99 | Median subscriber | Node cores | Signatures verified per second |
|---|---|---|---|---|
| 1,000 | 352 | 292 | 0.22 | 2,385 |
| 10,000 | 441 | 304 | 0.33 | 3,464 |
| 25,000 | 588 | 317 | 0.45 | 3,873 |
| 50,000 | 1,833 | 377 | 0.63 | 4,278 |
| 60,000 | 6,916 | 391 | 0.70 | 4,402 |
| 80,000 | 13,840 | 396 | 0.81 | 4,744 |
| 90,000 | 20,910 | 427 | 0.87 | 4,876 |
| 100,000 | 29,270 | 2,207 | 0.95 | 4,880 |

```sh
pip install matplotlib
scripts/plot_latency.py load report.json load.png    # or: timeline
```

### Packet loss

Loss between all regions, with [parity](../../docs/design/dissemination.md#packet-loss) and with `protocol.disable_parity`. Each cell is one run, and has the
completion p99, the median subscriber's p99 and the node's cores.

| Packets; messages/s | Loss | Parity | TCP alone |
|---|---|---|---|
| 60,000 bytes; 50,000 | 0.1% | 487; 317; 0.75 | 25,880; 599; 0.67 |
| | 1% | 481; 356; 0.78 | 39,780; 577; 0.80 |
| 1,500 bytes; 10,000 | 0.1% | 7,570; 414; 0.63 | 12,290; 535; 0.53 |
| | 1% | 10,610; 608; 0.66 | 14,540; 1,723; 0.54 |

Compare the designs by the median subscriber: with large packets they ran on different sets, and TCP's had a machine that could not keep up.
Parity sent 13 to 17 times the payload across regions, and TCP alone 8 to 12 times. The small packets ran at commit `00363cf` on a separate,
contended set. Without loss, that set had a p99 of 603 ms at 10,000 messages/s and 3,900 ms at 15,000.

**0.1% loss together with 21 silent nodes did not sustain the load:** about half of it completed, with a p99 of 39 s. That run had a
3 GiB budget, which limits a sender to 12 MiB in flight, and both faults from its first second. The
[scenario](../../scenarios/reference-loss-silent.toml) says how to avoid both.
