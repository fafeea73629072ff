# The rate of a catch-up

## Problem

On 64 machines, a node that had been away for 60 s was current after 58 s, or 116 s from shards. 21 nodes took up to 69 s. The guess was
that they were bound by their CPU, and that signatures were a large part of it. The records of runs 18, 25 and 27 of the
[third series](../measurements/reference-load.md#third-series) showed three other causes first:

| Symptom | Cause |
|---|---|
| Nearly idle for the first 10 to 22 s | Not reproduced at that length, since f86c69b had changed the window. 2 to 5 s remained: following began only after 1.5 s, and each chain's ranges only after a plain fetch. |
| From shards, the lag stayed near 45 s for 40 s, at first with idle cores | A slow chain left its stream when the next step held no whole range. Its plain fetches found nothing, and that penalized the nearest peers. |
| Virginia's 8 nodes never got below 0.6 s | A step of 200 ms took two round trips to another region, one for batches and one for their certificate. |

No simulated cluster could show these: it holds every node's log in memory, so it runs a few MB/s. The `catch_up` example runs one replica
among 63 scripted peers at 100 MB/s, and reproduced the last two in its first run.

## Changes

Simulated seconds with a lag above 100 ms, after the fault. Each row includes those above it. One run each; runs are deterministic, and a
small change moves the third case by up to 3 s. The CPU model has a fixed cost per byte, frame and signature, and serving costs nothing.

| Case | Arguments | Limit of the CPU |
|---|---|---|
| Whole | `--restart --fault-ms 30000` | 16 |
| Shards | The same, with `--compaction-seconds 10` | 16 |
| Region | `--restart --fault-ms 20000 --region 0 --region-down` | 11 |
| Slow | `--fault-ms 4000 --cpu-percent 110` | 20 |

| Change | Whole | Shards | Region | Slow |
|---|---|---|---|---|
| 6fd038e | 24 | still 13 s behind after 41 | still 1.6 s after 31 | still 2 s after 37 |
| A stream continues up to the known height; the step only delays its next range | 23 | 23 | 28 | still 2 s |
| Follow at once after an absence, with streams for all chains | 17 | 22 | 28 | |
| Steps of at least 500 ms | | | 22 | 35, and fell back 4 times |
| A peer's cost counts its outstanding bytes | 17 | 22 | 16 | over 37, 3 times |
| Four acks per peer and second, and no certificates while those suffice | 17 | 21 | 19 | 27, 4 times |
| A shorter queue of responses, for which no peer is blamed | 17 | 21 | 17 | 29, 3 times |
| Feeds restart at the follower's stored heights | 17 | 20 | 17 | 26, never |

The slow follower receives 124 MB/s with the CPU that gives it 113 MB/s when live. That tenth is about all that following can save. The rest
is work per byte: in the profile of a returning machine, the tunnel, the log, the subscriber and its stream took half of the busy time.

## Becoming live

A new feed began at its source's undelivered batches, so a follower became live with a gap on every chain. It noticed each gap, and got the
response, only behind the pushed batches. With 10% of spare CPU its lag passed 1.5 s again.

| Option | Slow case |
|---|---|
| A last step up to the heights that `f+1` peers have acked | Fell back 4 times: those acks are old, and the busiest chain needs several responses. |
| Also twice the threshold for the next 2 s | 2 or 3 times |
| Also follow until the lag is 375 ms | Once |
| Instead, sources replay their last 64 deliveries, chain by chain | 3 times: nothing is deliverable before the last chain. |
| The same in the order of their logs | Once: old gaps were due at once, and fetched what the replay brought. |
| **Also restart the gaps' timers, and await the last responses first** | Never; 0.8% duplicates |

## Short pauses

A node that is paused for 400 or 900 ms sends no request, receives no duplicate, and gains at the rate of its spare CPU: with 50% to spare, it is
back after 0.7 and 1.8 s. So a lower threshold for following would only add its own lag of 500 ms. Node 30 of run 31 agrees: it lagged by 0.4 to
0.9 s for 12 s with 2 fetches, while it had 1.4 cores. From about 1.4 s, relays drop batches, and the lag peaks at 2.2 s.

Reading connections oldest frame first was considered. It would gain little: the seven busy ones carry equal rates within 10%.

## The returning machine

With the changes above, a node on 64 machines was current after 56 s, with load for 55. It had no idle start, plateau or tail, and ran
at 2.15 times the load on 3 cores. Its records led to these changes:

| Change | Evidence | Result by itself |
|---|---|---|
| Batches share their range's buffer, shards their frame's, and two rebuilds run at a time | 40 threads; page faults took about 3% of the machine | 10 local nodes, 4 alternating runs: the returning node took 6.3 CPU seconds (5.5 to 6.4) against 6.6 (6.4 to 10.6), which is within the noise. Its peak memory was 433 to 469 MiB against 485 to 708. |
| A range stays in memory until its batches are nearly deliverable | Maintenance took 0.3 to 0.5 cores against 0.02 when live. By reading, it copies each batch that is delivered two segments later. | Simulated: 20 to 60 MB undelivered in most seconds, against up to 200. The case from shards takes 24 s instead of 20, because fewer ranges are in flight. |
| Above 64 MB undelivered, a step is limited by count | The first sample after an absence orders nothing | Simulated slow case: at most 142 MB undelivered instead of 255 |

The second had first been rejected, because only its gain in cache hits was considered. With the first two, at 00f613c, a node on
64 machines was current 32 s after 45 s away, with a 3 GiB budget.

## Slow peers and 256 chains

The shorter queue of responses was itself a cliff. Every response that took over 300 ms shrank the budget, also if its peer was the
cause, and only a scan reused the budget of a plain fetch. At 256 nodes, a third of the committee followed at 10 MB/s on idle machines.
`--nodes 256 --restart --fault-ms 5000 --cpu-percent 350 --service-ms 350` gave 8 to 13 MB/s too.

A response that is slow but in time now moves the budget towards 48 MB, and a freed budget is reused at once. That run then holds a lag of
9 s under the full load, and with quick peers it is live after 9 s. At 64 nodes, a follower of such slow peers gains 0.2 s per second
instead of losing 1. Two other faults showed at 256 nodes: a backlog of 5 s started no following, and following ended at a lag of
3 s, which feeds could not replay.

## Not done

| Option | Reason |
|---|---|
| No signature check on a range's batches | A liar could plant a wrong signature, for which the next peer would blame this node. All signatures took about 2% of the returning machine. |
| Fewer steps per batch in the replica | It takes 0.1 to 0.15 cores at three times the load, and no function stands out. |
| Decoding shards with GFNI | Decoding takes 7% of the returning machine while it lasts, but that phase is also bound by its 48 ranges in flight. |
