# Why large committees collapse, and a design that does not

Commit 5fc7d67. Figures are marked **R** (real processes), **S** (`scale_collapse`: every node runs the production replica, with modelled CPU and TCP), **M** (a model of the proposal) or **E** (estimated). Each is one run unless stated; [`experiments/scale-collapse`](../../experiments/scale-collapse) has the commands, the outputs and the model. The [last section](#the-small-fixes) measures the first fixes.

## Reproduction

On 5fc7d67, apply `experiments/scale-collapse/switches.patch`. `RIVENHALL_DISABLE=snapshot_poll` then disables one mechanism. Today's tree has the simulator without the switches:

```sh
cargo run --profile simulation -p rivenhall-simulation --example scale_collapse -- --nodes 256 --rate 1280 --skew 0.5 \
  --interval-ms 1000 --startup-seconds 11 --seconds 60 --drain-seconds 0 --cores 0.19 --spread 0.1 \
  --fault-start 3 --fault-seconds 10 --slow-count 26 --slow-cores 0.05    # 10 minutes of CPU time, 4 GB
```

This runs 256 nodes with the 1 s intervals of the 1,000-node trial. Load and CPU are scaled so that nodes have almost no headroom; probes weigh more than at 1,000. 26 nodes are starved for 10 s.

| Lag 47 s after the fault has ended (S) | Median node | Slowest node |
|---|---|---|
| Control without a fault (40 s run) | 5 s | 6 s |
| Unchanged, two seeds | 16; 15 s | 53; 47 s |
| No leases, report requests or uncoordinated remote fetches | 20 s | 44 s |
| No certificate budget | 16 s | 55 s |
| **No snapshot polls**, two seeds | **5; 6 s** | 6; 36 s |

## Causes

Uniform overload is stable: 72 nodes recovered at once from a 30-fold burst (R). A collapse needs unequal machines.

**1. One slow relay stalls everyone.** Each batch depends on all chains, and each chain has one path into a region. Above, the *median* lag grows by 1 s per second, and the first relay is replaced after 6 s. The 40 ms congestion threshold does not grow with the interval. So over 90% of nodes count as congested without any fault, and congested nodes keep a delayed source (S).

**2. Lagging nodes poll everyone.** A node that is one tick behind broadcasts `SnapshotMessage::Poll`. Every peer answers with an uncompressed ack and an offer of several vectors: n² bytes per poll. Once cause 1 makes all nodes lag, this keeps them lagging. Bytes across regions rise from 31 to 79 times the payload, and batch bodies only from 7 to 9 (S, which omits the offers). At 1,000 nodes, polls would carry 4.5 GB/s, or the first trial's 333 GiB in 80 s (E).

**3. The certificate budget multiplies with the pacer's stretch.** A follower needs a certificate for nearly every chain before it can deliver, and gets 8 per scan. It scans once per *own* ack interval. A starved node stretches that to 2.5 s, because it measures its peers by the acks that it manages to read. At 256 nodes and 50,000/s (S):

- 13 nodes were starved for 8 s. Afterwards their lag grew from 9 to 16 s while they mostly used under 1 of 3.5 cores, and was still 9.5 s after 16 s. **Without budget and stretch, all were current after 11 s.**
- Of 80 starved nodes on tighter machines, all still followed 18 s after the fault.

At 1,000 nodes, one certificate per chain takes 500 s (E).

**4. Lag makes the tally expensive.** With acks ahead of batches, `find_quorum` searches every signer's queue. After an 8 s pause at 256 nodes, the single-threaded replica needs 4.5 to 6.6 measured cores, against 0.3 when live. `catch_up --nodes 256 --fault-ms 8000 --cpu-percent 350` shows it. The evidence is a profile.

**5. Control traffic is all-to-all.** Probes are 510 frames/s at 256 nodes. Lag reports and polls raise that to 1,900 under overload, and socket CPU by up to 40%. A node with 0.3 cores delivered nothing for 6 s (S). Causes 1, 4 and 5 were not switched off.

**6. Replacement and leases waste bytes, but are not the cause.** In a doubled load at 64 nodes, replacement raises bodies across regions from 12.5 to 22 times and duplicates from 6% to 34%. Disabling leases did not shorten the drain, and disabling replacement lengthened it by 2 s (S).

| Mean per node, 256 nodes (S): MB/s; cores | Before | 81 followers |
|---|---|---|
| Batches from the default source | 104; 0.91 | 42; 0.34 |
| From a replacement | 0 | 31; 0.24 |
| Leases and ended subscriptions | 0 | 11; 0.06 |
| Fetches and ranges | 0 | 11; 0.08 |
| Duplicates among these, MB/s | 0 | 10 |
| Acks in feeds | 12; 0.28 | 7; 0.14 |
| Direct, follower and polled acks | 0.7; 0.01 | 1.8; 0.02 |
| Certificates | 0 | 1.3; 0.05 |
| Sending; socket operations, cores | 0.43; 0.54 | 0.38; 0.50 |

These followers use only 1.0 of their 2.6 cores.

Real processes agree (R). Confining 21 of 64 nodes to one core for 15 s raised p99 from 0.85 to 11 s, and recovery took 18 s. Each follower received 140 polled acks a second, and caught up on 0.19 cores, against a live node's 0.10.

**"63 times the payload" includes metadata.** The testbed counts all bytes, also during the drain. It reported 19 times where bodies crossed about 7 times (R), and the fault-free figure at 256 nodes is 12 (S).

**Not reproduced:** 63 times at 50,000/s (26 at most), and the collapse with loss and 21 silent nodes (1.2 s in S). Likely explanations (E):

- The 256-node trial needed 230 MB/s per disk, where a growing file reached 208.
- Its budget forces compaction, after which a follower needs 64 shards from a region of 32.
- The loss run's 12 MiB window allows 10 MB/s at 1.2 s, less than half of the busiest sender's rate.

## Designs

The load is 50,000/s on 3.5 cores, or 5,000/s on 1 core at 1,000 nodes. Costs are per node without faults. Starved nodes have 30 to 45% of their CPU for 3 s. Latency is completion p99 in ms, with confirmations.

| Design | n | Writes/s | MB/s in | Signatures/s | Cores | No fault | 5% starved: all; others | f silent: onset; later |
|---|---|---|---|---|---|---|---|---|
| (a) Today's relays (S) | 64 | 1,500 | 103 | 4,600 | 1.4 | 505 | 1,650; 940 | 1,830; 810 |
| | 256 | 2,750 | 117 | 8,500 | 2.1 | 603 | 2,820; 1,210 | 2,050; 870 |
| (E) | 1,000 | 1,400 | 25 | 3,300 | 0.7-1.0 | 2,200 | collapses | over 5,000 |
| (b) Coded 4-of-8, flat acks (E) | 64 | 3,500 | 210 | 4,200 | 2.7 | 500 | about equal | needs repair |
| | 256 | 3,500 | 220 | 8,800 | 3.2 | 600 | about equal | needs repair |
| | 1,000 | 2,600 | 40 | 7,700 | 1.1 | 1,400 | about equal | needs repair |
| **(c+d) Pull, flat acks (M)** | 64 | 2,100 | 105 | 4,200 | 1.5 | 533 | 645; 545 | 1,250; 780 |
| | 256 | 2,300 | 116 | 16,900 | 2.1 | **582** | 680; 597 | 1,290; 890 |
| | 1,000 | 630 | 23 | 7,700 | 0.68 | **1,413** | 2,650; 1,450 | 2,500; 2,080 |

**(a)** misses both targets even without faults. A repair budget is not enough: removing that traffic did not end the collapse.

**(b)** is how Rotor (32-of-64), RaptorCast and Commonware spread one leader's large block. Here there are thousands of small batches a second. Doubling 100 MB/s exceeds the slowest machines' networks. With f silent, 9% of batches still lack chunks in a given region, so all repair code stays.

**(c)** from a single peer makes that peer the bottleneck. Pulling from eight neighbours does not, and then also serves as the live path.

**(d)** The cost of an ack is mostly its representation. With one byte per chain, one BLAKE3 hash over the concatenated tip digests and a vectorized tally, it takes **16 µs** at 1,000 nodes (`flat_ack_cost`, measured with warm caches, without the signature). Today's decoding alone takes 32 µs. The rules of an ack stay the same. A common vector instead needs an aggregator and a fallback. Per-sender certificates take 43 cores, or 5 with BLS (E). Sampling makes safety probabilistic.

## Recommendation

**First, four small changes:** poll for snapshots only after catch-up has stalled, and only a few peers; make scans independent of the stretch; budget certificates by CPU time; scale the congestion threshold with the interval.

**Then replace dissemination**, with the same algorithm at every size:

1. A node has 8 to 10 fixed neighbours in its region, and one partner in each other region.
2. Every batch and ack is pushed across regions on **two** fixed paths. A peer without credit is skipped. No node judges another's health.
3. Each tick, a node writes one frame per neighbour: what it has, what it requests, and what was requested. It requests in announcement order, within a fixed credit. A slow node announces late, so it is seldom asked.
4. A lagging node does exactly the same, and takes only every eighth ack.
5. An item that only partners announce is pulled from them after a short delay. Repeated requests have a budget of 2% of the stream.
6. Acks are flat. Lag reports and freshness travel in them.

Only the tick and the interval vary: 5 and 30 ms up to 256 nodes, 20 and 220 ms at 1,000. In the two 256-node cases of cause 3, all nodes are current after about 5 and 12 s (M).

**This deletes** feeds and routes, leases, detours, health verdicts and backoff, overload levels, the congestion meter, follower mode, gap timers, the certificate budget, report requests, lag broadcasts and the stretch: about 2,400 lines. Two paths may also make parity unnecessary, which is untested. Ranges, shards and snapshots remain for long absences.

### Traps

- **The retry deadline is itself a feedback loop.** Without its budget, the model does not recover, and duplicates are half the load.
- **Liars that return credit and drop pushes cost 1.9 s,** or 3.7 s at 1,000 nodes. When both paths fail, a timeout remains. Standing subscriptions cut that to 0.9 s, but sent 74 times the payload across regions under overload. They are today's leases; leave them out.
- **Bytes across regions double,** to 15 and 22 times the payload. At 1,000 nodes, tip digests make it 159 times, or 1.6 MB/s per node.
- **Liars can occupy all of a node's links.** P5 needs one more link that rotates over all members.
- **Serving needs a share per link,** with live requests first. The model has none, and its busiest node sends twice the stream.
- **A lagging node's acks must link to its stored headers.** The model compares only heights.
- **Flat acks change the certificate and wire formats.** Dropping probes needs a new argument for C1.
- **The margins are 3% and 6%,** and hold only without faults. S and M omit clients, maintenance and siblings; M also omits probes and loss, and assumes vectorized dependency checks.

## Runs that need real machines

No run of 1,000 production replicas fitted in memory, and R was limited to 72 nodes. The metric `rivenhall_peer_traffic_bytes_total` attributes the bytes.

1. `scale-256` with one node per 4-core machine, after the log's first pass: unchanged, and with `RIVENHALL_DISABLE=snapshot_poll,certificate_budget,interval_stretch`. This attributes the 63 times.
2. `scale-1000`, with and without `snapshot_poll`.
3. Before building the proposal, `tcp_mesh.py` with 15 links per node and 5 ms ticks. Both models assume 100 µs per socket operation; the roofline gives 48 to 138.

## The small fixes

Each was applied alone to 5fc7d67 and run once (S). The simulator is deterministic. Its port into the tree counts the real size of control frames, and reproduces the run with 21 of 64 nodes silent: 812 ms in both versions, and 1,778 against 1,831 ms at the onset.

| The collapse above: lag in s at the median; slowest node | 17 s after the fault | 32 s | 47 s | Bytes across regions at 32 s, per payload byte |
|---|---|---|---|---|
| Unchanged | 15.2; 27.8 | 13.1; 37.2 | 10.8; 45.7 | 75 |
| Fewer polls | 9.3; 26.5 | 5.0; 27.6 | 5.4; 6.5 | 28 |
| Congestion threshold | 7.7; 27.6 | 5.6; 38.3 | 5.0; 44.0 | 33 |
| All four fixes | 5.7; 27.6 | 5.7; 41.4 | 5.2; 48.7 | 29 |

| 13 of 256 nodes with 0.3 cores for 8 s, at 50,000/s: lag in s at the slowest node | 5 s after the fault | 10 s | 15 s |
|---|---|---|---|
| Unchanged | 12.7 | 13.1 | 10.7 |
| Scans without the stretch | 11.1 | 5.3 | 2.7 |
| Certificates by CPU time | 11.1 | 6.1 | 5.0 |

The fixes end the collapse of the median node. **They do not reliably bring back the slowest one:** it recovered with fewer polls alone and not with all four, and the design's own two seeds had differed as much (6 and 36 s). These machines have almost no headroom. The second table was not run with all four.

- **Polls** go to three peers per tick in turn, and to twice as many after each tick without progress. Polling only after a stall was rejected without a run: a returning node that never stalls still needs offers, to learn what an absent node has released.
- **The congestion threshold** is now at least one ack interval. It cures the median node by itself, because nodes that are not congested replace a slow relay. The starved nodes stay behind.
- **Scans** follow the interval without its stretch, and **certificates** have a token bucket of half a core: 117 a second at 256 nodes instead of at most 61, and 30 at 1,000 instead of 2.

**The pacer's token bucket** returned a token every two default intervals. A configured or stretched interval above that could never drain it, so the node counted as idle and stopped coalescing commits and wake-ups. At 64 nodes and `ack_interval = "60ms"`, that was 0.51 cores against 0.43 at 55 ms. A prototype that covered only the configured interval brought it to 0.41, for 40 to 63 ms more at the median of 16 nodes. The bucket now counts tokens instead of time, and refills by the interval in force; this version was not timed. The slow node of `flood_of_one_firm_is_slowed_to_what_the_slowest_node_carries` now has so much more CPU left that the flood's peak fell from 294 to 244 ms, below what the test requires as proof of a queue. So the test gives that node 1.5 instead of 1.6 times the CPU that it needs.

Two storage tests failed after that change, because their harness makes every timeout late and so stretches the intervals. One ran until the scrub read from the disk, and in the other the harness answered a number check before it had started.

## With pushes and pulls

One run each (S), with the [new dissemination](dissemination.md) and padded connections. Cells are the p99 in ms at the 90th percentile node.

| Committee | Goal | No fault | A third silent: onset; 10 s later | Median cores | Across regions per payload byte |
|---|---|---|---|---|---|
| 256 nodes of 3.5 cores, 50,000/s | 600 | 527 | Not run | 1.9 | 11.6, of which batches 7.3 |
| 256 nodes with the 600 ms intervals and the rate per node of 1,000 | 1,500; 2,500 | 1,997 | 5,494; 3,447 | 0.15 | 10 to 24 |

**The goals for 1,000 nodes are missed by the interval alone.** A message waits for a batch, an ack and a report, so up to three intervals. In that run all nodes start together, which
is the worst phase. The goal needs about 380 ms, and the node has no CPU for that: among 999 mock peers (R, `node_cost`, without link-time optimization, at a load average of 50) it took
1.1 to 1.3 cores at 600 ms. The profile is flat, and mostly the tally of 1,670 acks a second with 1,000 tips each. That node connected in 1.3 to 2.4 s, and took at most 773 MiB.

**1,000 replicas do not fit in one process.** A replica holds every node's claim and vote for every chain, so the simulator's memory grows with `n³`. Idle, it took 0.2 GB at 128 nodes
and 0.9 GB at 256, and 4.7 GB there under load. That extrapolates to over 50 GB at 1,000 nodes before any load. So the four hops of a region of 125 are untested.

The drain tests of `tests/scale.rs` draw the load, the spare CPU and the fault from a seed. On the first version of the new mechanism, each of the three failed at one of its first five seeds:
a node without neighbors stayed 2 s behind with idle cores, a common backlog fell by 0.1 s per second at half of the CPU, and a paused region of 12 was not current after 12 s.
All three are fixed. Of the seeds beyond the default three, only that last case was run again.
