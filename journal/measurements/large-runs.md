# Committees of 256 to 1,000 machines

Each run's questions were written down before it started. One machine cannot answer them: it simulates 256 replicas with a model of the CPU
and of TCP, or runs one real node among scripted peers, and on 64 machines the simulator had missed every effect of starvation.

## 256 machines of 4 cores

1. Does `scale-256.toml` drain, where the relays collapsed, and how near is the 90th percentile subscriber to the simulated 527 ms?
2. What does a node cost in CPU, memory and bytes with 255 real connections?
3. Do the start and the records work at this size? A run of 1,000 machines costs too much to learn that there.

### Preparation

Reading the testbed found five things that would have spoiled a run of 1,000 machines.

| Before | Now |
|---|---|
| Every machine probed the clock of host 0 ten times a second. | Host 0 gets 640 probes a second at any size. |
| After its drain, every machine probed all others, while those still needed their core. | It probes 16, and the replies carry what they know. |
| A node that was not ready after 120 s, or a silent host 0, ended its machine's run. | Both are warnings. |
| A run that does not drain had no known end. | `--time-limit` |
| The trace of stages sampled height 257 of every chain, which 1,000 nodes reach after 150 s. | Each chain has its own phase. |

### Result

Commit 0ff26eb3, one run, 110 core-hours. **It drained without a violation, and missed the goal of 600 ms.** Every node was ready within 4.5 s.

| ms at half; 90%; the last | 10,000/s, first 4 s | 50,000/s, first pass of 61 s | 50,000/s, steady for 20 s |
|---|---|---|---|
| Subscribers' p99 | 932; 995; 1,629 | 2,038; 3,008; 14,180 | 1,334; **1,416**; 16,090 |
| Stored, p50 of the sampled batches | 146; 223; 576 | 256; 709; 8,800 | 170; 281; 12,889 |
| Delivered, p50 | 341; 392; 933 | 667; 1,122; 10,342 | 404; 493; 14,921 |
| Confirmed, p99 | 579; 666; 1,692 | 1,427; 1,947; 14,131 | 662; 741; 16,038 |
| Cores of the median node; machine | 0.91; 1.62 | 1.29; 2.61 | 1.13; 2.41 |

The propagation floor is 275 ms. No null broadcast ran.

| Cores of 4, first pass | Median machine | That of the last subscriber |
|---|---|---|
| Node: workers; log; gRPC; maintenance | 0.85; 0.25; 0.13; 0.05 | 0.76; 0.25; 0.13; 0.10 |
| Clients | 0.14 | 0.13 |
| Interrupts; kernel threads and the tunnel | 0.27; 0.89 | 0.16; 0.63 |
| Idle while waiting for the disk; otherwise | 0.08; 1.00 | 0.06; 0.63 |
| Steal | 0.19 | 1.12 |
| Node threads that wait for a core | 1.03 | 1.37 |

- **Half of the steady p99 passes before a batch exists.** Batches were confirmed within 741 ms. Node 0 sends over 1% of the load, lost 1.9 cores and lagged by up to 7 s,
  so its publishers are the likely cause. That build had neither B12 nor publishers that leave a lagging node.
- **The last subscribers:** 11 machines lost over a core in the steady phase, and 8 nodes lagged by over 5 s. Three of those had no steal by then.
  **One stayed 6 to 7 s behind for 30 s with a core idle.** It took 90% of its bytes as ranges, at about the rate of the load, and maintenance took 0.6 cores. A chain needs
  about 3 s to close a range of 1 MiB here, which is twice the lag at which pushes resume. That may be the cause; I did not reproduce it.
- **A pull per hop costs about 50 ms a stage.** Half of the nodes had a batch after 170 ms, against 119 at 64 nodes. A node pulled 2,835 batches and 2,143 acks a second,
  and 3 to 11% of its batches arrived twice. Pushes along a tree would remove most of that. They were not built, and would not reach 600 ms alone.
- 22 times the payload crossed regions, against 11.6 in the simulator. The median node had 550 MiB, and four had 1.0 to 1.2 GiB.
- **The network takes more than the simulator assumes.** By the two loads, the kernel and the tunnel need half a core for the packets of 104 ticks a second, and 0.0065 cores per MB/s.
  With the node's [own cost](../decisions/long-intervals.md), I estimated 1.3 cores for a machine of 1,000 at intervals of 600 ms, and 0.85 at 1 s. So that scenario sets 1 s.

## 1,000 machines of one core

1. Does `scale-1000.toml` drain with intervals of 1 s, where every earlier trial collapsed, and does it recover after a third are killed?
2. Does a node start in under a minute and stay below 1 GiB with 999 real connections?
3. How much of the core is left? If enough, do the default intervals hold?

**Not run: no 1,000 machines were available.** The questions are open.

## 400 machines of one core

These took their place, at c6bae398 with the default intervals of 96 ms: one run of each scenario, for 73 core-hours. **Neither drained.** Their only violations are messages
that had not arrived at the time limit. Every node was ready within 10 s, and took at most 770 MiB.

| | `scale-400`: 4,000 x 512 B, one node per firm | The load and kills of `scale-1000`, two nodes per firm |
|---|---|---|
| Goal | A p50 of 360 ms | A p99 of 1.5 s, and 2.5 s after the kills |
| Result | p50 1,679 ms at the median subscriber. p99 4,882 and 5,129 ms at half and 90%. One subscriber had not drained. | **Collapsed before the kills.** 38,198 of 273,378 messages were certified. |
| Cores of the median machine: node; clients | 0.46; 0.03 | 0.28; 0.03 |
| Interrupts; kernel threads and the tunnel | 0.06; 0.26 | 0.08; 0.36 |
| Steal; idle | 0.14; 0.05 | 0.22; 0.02 |
| Signatures a second, of 8,300 without a stretch | 2,314 | 574 |
| Failovers of publishers | 0 | 3,474 |

**A node gets a quarter to half of such a core.** I had assumed 0.1 of steal. By that, intervals of 1 s would probably not have carried 1,000 nodes either.

### Why the second run collapsed

From the nodes' counters. It was no storm of takeovers, which was the first guess: the surviving nodes started one in the whole run.

| Nodes or events in all, at | 15 s | 27 s | 39 s, after the kills | 85 s |
|---|---|---|---|---|
| Congested | 273 | 245 | 33 | 1 |
| Current | 346 | 247 | **0** | **0** |
| Behind | 0 | 1 | 3 | 2 |
| Tokens transferred | 875 | 1,377 | | |

1. **The machines were saturated at 1,000 messages a second already.** The stretch cut the acks to about one per node and 1.2 s, but the machine still counted 8,000 to 10,000 TCP
   segments a second inwards, under load as after it. Ticks (16 ms), rounds (96 ms) and probes (3 s) do not stretch. By their periods, the announcements of all acks to partners and
   the rotating link are 146 writes a second, and the probes 133. Each goes to another peer, and costs the tunnel a packet and its acknowledgment.
2. **Receipts took 10 s, so publishers moved between siblings.** Each move needs a transfer of the token, which takes a delivery, and can make the node probe all 399 peers. There
   were 3.4 transfers per publisher in 27 s. With one node per firm nothing moved, and the intervals settled four times as short. The payloads differ too, so that is not proof.
3. **After the kills, no node was current.** A node then needs a recent response from every survivor, and must deliver the highest claim within 1 s. Two or three survivors were behind, and
   every quorum needed them. The counters do not say which condition failed. A node that is not current takes nothing over, so the killed nodes' publishers never continued.

### What to change next

In order. [Below](#after-steps-1-and-2) are the simulated results of the first two. The [bug's entry](../bugs/saturated_committee_stalls.md) has those of the others.

1. **Stretch the ticks and rounds with the interval.** `TimingConfig` is fixed at the start, from the unstretched one. Timeouts must then follow the peers' interval, not the node's own.
2. **Announce acks to fewer peers.** The rotating link visits `n/64` peers a round with all versions. One peer a round, or only while an ack is overdue, removes most cold connections.
3. **Let a publisher leave only for a sibling that is faster,** and back off by the receipt time that it has seen. Share one probe among all sessions that wait.
4. **Scale the thresholds of C1 with the interval in force,** and let a node take over a disconnected sibling once it is itself within that lag.

`scale_collapse` has no siblings and no clients, and charges 100 µs a write. Give it both, and the measured costs above, so that it shows this collapse first.

## After steps 1 and 2

Everything here is simulated with `scale_collapse`. Cells are the p99 in ms at the 90th percentile node, unless they say otherwise.

Above 64 nodes, ticks, rounds and timeouts follow three quarters of the interval in force at most nodes, and the rotating link visits one peer a round.
`--nodes 128 --rate 1500 --cores 0.35 --spread 0.3 --seconds 14 --drain-seconds 3` saturates the median machine. These are means from the third second on.

| Variant | Seeds 1; 2; 3 | Last node | Writes a second | Bytes across regions per payload byte |
|---|---|---|---|---|
| Before | 1,226; 1,090; 1,219 | 1,697 | 883 | 46 |
| One peer a round | 1,140 | 1,735 | 876 | 46 |
| **And the stretched periods** | **891; 890; 894** | 973 | 806 | 37 |

The writes fall by only 9%, so this does not show that the 8,000 segments a second of real machines are gone.
At first the periods stretched at every size. That took `region_of_congested_nodes_bypasses_liars` (16 nodes) from 1,040 to 1,159 ms, so smaller committees keep theirs.
The comparison at 400 nodes with the default intervals ran out of 12 GB of memory on both sides.

### 1,000 replicas

`--nodes 1000 --rate 5000 --skew 0.5 --cores 1 --silent-count 333 --fault-start 4` at 9b12e291, once. **It ran out of 60 GB after 3 s of load, before the kills.** It had 25 GB at the start,
gained 14 to 17 GB per second of the full load, and took 2 to 3 minutes per simulated second on 8 threads.

The messages of the first second had a p99 of 2.1 s, against a goal of 1.5 s. From then on the median machine used its whole core, at the default intervals of 600 ms, and lagged by 1.6 and
2.1 s. It received as many bytes of acks as of batches, and 56 to 62 times the payload crossed regions. Three seconds do not show whether it would have drained.

In its place, `--nodes 256 --rate 1280 --skew 0.5 --interval-ms 600 --cores 0.25 --silent-count 85 --fault-start 6 --seconds 22 --drain-seconds 4` has the same intervals and load per node,
but two hops in a region instead of four. It had 1.8 to 2.1 s before the fault, 4.3 s at its onset, and 2.2 to 2.5 s from 5 s after it on, and drained.

### Faults at 64 nodes

One run per row at 9b12e291, with `--nodes 64 --skew 1` and 50,000 messages a second. Faults other than loss start after 2 s. All drained.

| Case | Goal | Worst second | Last second | Bytes across regions, last second |
|---|---|---|---|---|
| No fault | 450 | 375 | 374 | 7.7 |
| One node paused for 5 s: `--slow-count 1 --slow-cores 0 --fault-seconds 5` | Within 10% | 398 | 360 | 7.8 |
| 1% loss | 700 | 378 | 362 | 18.8 |
| 21 dropping liars, 0.1% loss | 1,000 | 939 | 392 | 19.5 |
| 21 liars that ack nothing, 0.1% loss | 1,000 | **1,289** | 520 | 16.4 |
| 13 dropping liars, 0.05% loss, a region paused for 5 s: the last of the other nodes | 1,500 | 915 | 648 | 16.8 |

The paused node had its usual latency for the messages of the third second after its return, and the paused region for those of the seventh.

## The release candidate on 256 and 400 machines

1. With B12, stretched periods and producers that leave a lagging node, how near is `scale-256` to 600 ms and 1 GiB?
2. Does the load of `scale-1000` on 400 machines of one core still collapse, and does it recover after the kills?

**The first question is open, by my mistake.** The start time had passed when the machines got their command, so no node ran. I had checked that each had an output file, but not its content,
before I gave them up. That cost 110 core-hours.

**The second run still collapsed.** It was one run of 9b12e291, for 58 core-hours. Its violations are messages that had not arrived at the time limit of 110 s.

| | c6bae398 | 9b12e291 |
|---|---|---|
| Certified | 38,198 of 273,378 | 112,590 of 275,000 |
| Receipt p50 in the 12 s before the kills | | 3.5 s |
| Failovers of publishers | 3,474 | 1,821 |
| Cores of the median machine: node; all; steal | 0.28; 0.75; 0.22 | 0.36; 0.78; 0.20 |
| Signatures a second | 574 | 1,494 |
| Highest memory | 770 MiB | 1.6 GiB, and two nodes above 1 GiB |

The machines were saturated at 1,000 messages a second again, and nothing completed in the first 5 s. Publishers got 1,833 refusals `RECOVERING`, 493 of their attempts ended with `TIMEOUT`, and two with `MISSING_MESSAGE`.
I did not analyze the nodes' counters, so the cause of those refusals is unknown.
