# The cost of a node that is behind

## Problem

On [64 machines](../measurements/reference-runs.md), the last subscriber's node had 1.3 usable cores. It was behind from its second second on, lost 0.3 s per second
while it pulled batches, and from a lag of 8 s on 0.2 s per second while it downloaded ranges. It took 1.1 GiB. No benchmark showed that state, because the
peers of `node_cost` answered no request. [The earlier profiles](node-cost.md) were thus of a node that is current or congested.

## Method

The peers now answer fetches and requests for ranges and certificates, and push only their own acks to a node that is behind.

```sh
node_cost rivenhall --interval-ms 30 --disk-budget 6GiB --unix-socket --skewed --seconds 20 --warm-up-percent 10 --backlog-seconds 3 --core-percent 45
```

Two builds without LTO ran at the same time, each on a core of its own, with a tmpfs and at a load average of 30 to 60. Figures are µs per message in
the node and its subscriber. Percentages are shares of the node's timer samples.

**A budget of 1,200 MiB distorts this case.** Its limits on undelivered batches and proofs are 75 MB, so certificates were refused, which looked like compaction and
started ranges. A backlog then cost up to 28 µs. I first took that for the real node's problem.

## Where the time goes

| State of the node | Workers | Log | gRPC | Subscriber | Maintenance |
|---|---|---|---|---|---|
| Current | 10.5 to 11.6 | 1.6 to 2.4 | 1.5 | 1.6 | 0.7 |
| Congested, 1 s late | 4.3 to 5.1 | 1.2 to 2.3 | 1.1 to 1.3 | 1.2 to 1.5 | 0.1 to 0.6 |
| Behind by 3 to 7 s: pulls | 5.6 to 7.3 | 1.1 to 1.6 | 1.8 | 1.5 | 0.8 to 1.0 |
| Behind by 20 s, after the wrap: ranges | 4.2 to 5.0 | 1.2 to 1.5 | 1.3 | 1.6 | 1.2 to 2.1 |
| The real machine, behind by 30 s | 13.0 | 4.3 | 2.4 | 5.7, with publishers | 3.0 |

- A backlog already halves the workers' cost, but **falling behind cost more than being congested**.
- The real machine took two to three times as long in every thread, so it has no single cause that the benchmark lacks.
- With pulls, the kernel's copies, AES and BLAKE3 are over half of the node. Signatures are 5%, and the engine is 14%.

## What each change gains

These are from the busy machine. **On an idle one, only the gains with ranges remain** (next section).

| Change | Evidence | Kept |
|---|---|---|
| A deletion does not decode certificates | 11% with ranges. A range's certificate has up to 256 headers, and every deletion read all that were still referenced | Yes |
| A batch is hashed when its frame is complete, and not after up to 63 more | Decoding its messages: 1.4 to 2.4% before, 0.7% now | Yes |
| The planner of pulls keeps its peers in an array | The puller: 4.5 to 3.1% | Yes |
| Free space is computed once per pass over the ranges | 1% with ranges | Yes |
| Responses from memory of 768 KiB instead of 192 | The search for the next delivery: 1.0 to 1.8% before, 0.9% now | Yes |
| A commit is written in parts of 512 KiB, each after its checksums | The log: 1.35 to 1.26 µs, and 1.12 to 1.14 | No: on an idle machine it cost a current node 0.1 µs |
| All six together, with pulls | 12.75 to 11.66 µs, and 10.94 to 9.98 | |
| Requests of 16 batches instead of 64, so that none leaves the cache before its delivery | gRPC: 1.65 to 1.3 µs. In all, 11.24 to 11.06, and 12.52 to 11.73 | No: five tests of repairs and catching up failed |

### On an idle machine

Release builds of 0ff26eb3 and 98db573f, in three alternating rounds after one more, with the five cases at the same time on different cores. Cells are
thousands of messages per second. The starvation lasts 20 s.

| Case | Before | After |
|---|---|---|
| 0.3 cores, no backlog at first | 36.8, 38.6, 39.5 | 35.9, 39.9, 38.4 |
| 0.4 cores, 1 s behind | 52.3, 52.2, 52.2 | 52.3, 52.3, 48.4 |
| 0.4 cores, 5 s behind | 53.1, 54.2, 55.2 | 53.4, 54.3, 54.6 |
| 0.5 cores, 30 s behind, a budget of 2 GiB | 66.4, 66.7, 67.2 | **71.1, 74.3, 71.0** |
| Not starved: the node's cores | 0.59, 0.61, 0.60 | 0.65, 0.58, 0.61 |
| `local-throughput` on 8 cores | 130, 158, 149 | 109, 148, 151 |

So the goals of a third less, and of keeping up on 0.3 cores, are **missed**: node and subscriber take 7.4 µs per message with pulls, and 0.3 cores allow 6.
I had reported 9% from the paired runs. That was either the busy machine's cache, or code that LTO inlines anyway.
Fat LTO with one codegen unit took 0.937, 0.643 and 0.642 cores against 0.935, 0.662 and 0.669, and gained nothing when starved. It builds for about 6 minutes instead of 2, and is not used.

### Untouched memory

The first round in each of two fresh virtual machines was much slower than the later ones, whichever build it ran:

| 0.4 cores, 5 s behind, 0ff26eb3 | Messages/s | Log | Workers | Peak memory |
|---|---|---|---|---|
| First round | 27,600 | 4.1 | 8.2 | 856 MiB |
| Later rounds | 53,100 to 55,200 | 0.8 | 4.0 to 4.2 | 438 to 448 MiB |

The likely cause is the host's fault at the first touch of each page, in the page cache and in the heap. That sustains itself: the lag passes 8 s, ranges start, and their window
touches 200 MiB more. The real machine's first pass fits this, with 0.30 cores in the log against 0.16 later. **It is the largest item that remains,** and a
machine that has run for an hour should not have it, unless it returns free pages to its host.

### Not built

| Option | Reason |
|---|---|
| One signature per response or range | A liar could plant a wrong signature in an ancestor, which this node would then serve and put in certificates. At most 4%. |
| Direct I/O for large commits | It would save 0.2 of the real machine's 1.3 cores in the first pass, and 0.1 later. But a subscriber that leaves the cache then reads from the disk, and has fallen 27 s behind. |
| Evicting old segments from the page cache, to reuse touched pages | It would save about 0.07 cores in the first pass, and cost as much in every later one. |

## Memory

A node that is behind on a slow disk held 256 MiB of unsynced batches, 112 MiB of older ones in the cache, and 224 MiB of ranges. The unsynced ones now
count against the cache, and beyond 128 MiB against the ranges too. With syncs of 1.2 s and a backlog of 12 s, the peak fell from 860 to 700 MiB, in one pair of runs.
The real node had 1,128 MiB with its publishers, so that leaves little slack. No later run on 64 machines had a node that far behind.

## Polling idle cores

The real machine was idle on 0.4 cores and switched context 5,000 times a second. While its cores were runnable, the host ran them for a third of the time.
When they [never halted](wake-ups.md#what-steal-time-is), a similar host ran them for two thirds. That could gain more than any cut above, so `poll_idle_cores` spins on
every core at idle priority, but only while the node is congested or behind. One machine cannot show it: the real-time threads of `--core-percent` take a core
whether or not it has halted.

On one set of 64 machines at 3d5ac632, cells are the p99 in ms at half, 90% and the last of the subscribers:

| Run | First 70 s | Steady | Highest steal in each | Seconds in which a node was over 300 ms late |
|---|---|---|---|---|
| Off | 652; 734; 1,522 | 577; 611; 1,488 | 1.6; 2.1 | 11 |
| On | 675; 741; 3,646 | 463; 520; 1,270 | 1.1; 1.4 | 29 |
| On | 854; 986; 2,620 | 456; 491; 654 | 1.0; 1.0 | 30 |

It lowered the highest steal by a third to a half. The steady phase was better and the first pass worse, but there is one run without it, and no machine of that set stayed
behind. So the case that it is for is still unmeasured, and it stays off.
