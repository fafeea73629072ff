# One core for a node of 1,000

## Problem

A node of 1,000 shares one core with its clients, the kernel and the network. It had been measured at 1.1 to 1.3 cores, and the aim was 0.4.
Nobody had simulated its intervals near the CPU's limit, or counted what 333 takeovers at once cost.

## Cache misses

**The 1.1 cores were an artifact.** That build had link-time optimization off, which leaves iterators in the tally's loops as calls. A release build took 0.80 on
the same busy machine, and 0.61 to 0.68 on an idle one.

`node_cost --nodes 1000 --interval-ms 600 --rate 5000`, with one worker thread. The changes were built together, so each row is a share of one profile from the busy
machine, in thousandths of a core: of 0.80 cores before, and of 0.58 after. The machine's speed varied, so the second column flatters all rows alike, by about a tenth.

| Change | Before | After |
|---|---|---|
| The frontiers keep each chain's first delivery in flat arrays, and test reports before prerequisites. The incarnations are checked once per pass. | 70 | Under 5 |
| The matrices of claims have a row per node instead of per chain | 33 | 14 |
| Up to 16 acks are indexed together, chain by chain | 64 | 45 |
| Maintenance looks for unsaved releases only after a scan | 21 | Under 2 |
| Health checks read a row of claims instead of every ack | 6 | Under 2 |
| The fork check runs at most every eighth scan | 9 | 9: a profile of 5 s still had one |

**On an idle machine the whole gain is 17%:** 0.61, 0.64 and 0.68 cores against 0.52, 0.53 and 0.59, in alternating runs of 73f6dfe4 and 071db5f9. Memory stays
at 780 to 800 MiB. Indexing acks together saved less than half of what I had expected, probably because the acks themselves have left the cache by then.

A flat array of the newest versions and smaller bursts of probes were not measured, because the mock peers announce no acks and answer no probe.

### What stands in the way of 0.4 cores

The profile is flat. BLAKE3 has 8%, indexing votes 8%, certifying and logging quorums 9%, signatures 7%, reports 5%, decoding acks 5% and the kernel 12%. These were not built:

| Option | Most that it could save | Why not |
|---|---|---|
| One table of tips per process, with 4 to 8 bytes per entry of an ack | About 8%, and 150 MiB | Its entries must outlive the acks, and liars can fill it. |
| Verify only the acks that decide something | Under 3% | Signatures of acks are that little. A node needs two thirds of them, and every signer's releases. |
| Aggregated acks | Most of the quadratic part | [A new protocol](ack-aggregation.md) |

1,000 replicas still do not fit in the simulator: claims and votes alone take about 32 GB. `--regions-file` gives 250 nodes in two regions the same four hops.

## A collapse at 60% of the CPU

`scale_collapse --nodes 256 --rate 1280 --skew 0.5 --interval-ms 600 --cores 0.25` has the intervals of 1,000 nodes, their load per node, and a quarter of their
core. It needs 0.15 to 0.2 cores, and collapsed without any fault. One run per cell, with the p99 in ms at the 90th percentile node; at the last one.

| Version | No fault | `--pause-rate 1 --spread 0.2` |
|---|---|---|
| 0ff26eb3 | Over 13,000, and the lag grows by 1 s per second | |
| Congested nodes ask for shorter write intervals | The same | |
| The nodes' phases are spread | 1,880; up to 2,930 | 2,900; over 7,000 and growing |
| The response timeout includes an interval | 2,080; up to 2,220 | |
| Both | | **1,960; up to 2,560** |

- **All nodes acked in one phase,** because each starts at the first batch. So a round's acks arrived within 250 ms, and queued.
- **A response had 80 ms,** although a queue counts as an input delay only from one interval on. Each neighbor in turn missed the timeout, and was then not asked
  for acks for 8 s. Requests for acks fell from 300 to 33 a second while the cores were a third idle.
- **My first guess was wrong.** I blamed the write interval of a congested node, which was a round: 1.8 s for each of four hops of a pull. No node had counted as congested, and
  none did in a later run with 40 of 250 starved for 5 s. The change stays, by that arithmetic alone. Pulling fewer acks under congestion had no effect either, and was dropped.

Spread phases also gain 200 ms, because a vote then waits for two thirds of an interval and a report for one third. Neither fix changes a committee of 64.

Two more changes rest on arithmetic. Ticks grow with intervals above 500 ms, since [their packets cost half a core](../measurements/large-runs.md) at 256 nodes. And the budget for certificates
is an eighth of a core at 1,000 nodes instead of half of the only one.

| 250 nodes in two regions, intervals of 1 s, pauses, 0.2 cores | p99 at the 90th percentile node, ms |
|---|---|
| No fault | 3,100 |
| 40 nodes starved for 5 s, at four times the load on 0.3 cores | Up to 6,400, and 3,100 within 2 s of its end |
| A third stop, and their connections stay open | Up to 8,000, and 6,500 after 8 s |

The p99 is about `2.1 x interval + 600 ms`, or more with the ticks. So 1.5 s needs intervals of about 430 ms.

## Many takeovers at once

Found by reading. An opening has `q` proofs: 17 KB at 64 nodes and 360 KB at 1,000. If a third of those fail, each sibling takes over a chain.

| Before | At 1,000 nodes | Now |
|---|---|---|
| An ack that names a missing announcement or opening made a node ask its signer, even if the proof arrived meanwhile. | 666 requests per node and round | Only while the proof is missing, and a few peers in turn: 4 every 4 s |
| A response had every pending opening. | Up to 120 MB each | 2 MiB, in turn |
| The opener sent its opening to every peer. | 240 MB each | Above 64 nodes it takes the paths of a batch. |
| An announcement was repeated after 600 ms, and each peer answered with its ack. | 24 MB per round | After 9.6 s |
| All takeovers started together. | 120 MB and 222,000 proofs per node at once | 100 ms apart |

The price is that the last of 333 chains is taken over after 41 s instead of 8. And `f` liars that make false claims can delay the request to one honest peer by 5 minutes.
A peer that holds a superseded batch at the opening's height pulls nothing, and depends on such a request.

72 real processes on four busy cores drained after 23 were killed, without a violation. 128 processes with emulated regions and 42 kills saturated an idle machine of 32 cores at
1,000 messages/s, in both versions and before the kills. Their p99 was 28 to 38 s at first and 9 to 19 s at the end, and one of three runs of each version had not drained
after 15 s. So they show no gain at that size.
