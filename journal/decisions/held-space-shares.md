# A share of the held space for each firm

## Problem

One firm could stop all publishing in seconds: it declared an idle consumer and published 1 MB messages. Once it was abandoned,
its flood did the same through any honest firm's slow consumer, and `status` named only that consumer.

## The rule

| Option | Drawback |
|---|---|
| Equal shares | 1/40 of the disk for a firm with 21% of the traffic |
| Shares in the committee file | All firms must agree on them, and the digest changes |
| A rate limit | Any rate fills a disk that nobody drains, and an honest burst looks the same |
| **A dynamic threshold**: a firm holds at most what is free, plus an equal part of a reserve | A firm that publishes nearly everything gets about 40% of the space |

Only the last was built. Its ratio [changed later](#the-ratio). By calculation, at 4 firms:

| Limit beside the reserve | One honest firm alone | One liar | The next firm after it | All others after it |
|---|---|---|---|---|
| **What is free** | 44% | 53% | 21% | 47% |
| Twice that | 56% | 63% | 18% | 37% |

## What counts as held

Actual sizes would limit honest traffic. A node compacts only under pressure, so during any long absence 22/32 of its capacity
is held data, although most of that could shrink to a sixteenth. Released data therefore counts at the size of its shards.

Charging each chain above its stable height fails against a liar that releases its own chain and holds one batch of another:
segments are deleted whole and in order. Everything behind a segment that must stay whole is charged, stable or not.

The sizes come from the segments' indexes and the shard tables, so a restart renews no share and no file format has changed.

## Refusals

The sender cannot judge by its own disk: budgets differ, and the owner of an archive holds nothing. Peers send it a notice at the
share and stop acking at 3/2 of it, so its batches in flight usually complete and its clients get a refusal, not an unknown outcome.
It refuses only if no quorum is left without the objecting nodes, so a false notice does no more than a withheld ack.

A node over the limit still follows a quorum's acks. Following `f+1` would let the liars and one large disk lift every limit.

## Measurements and wrong guesses

- The first allowance was the whole gap to the limit. But the limit falls as the firm fills the disk, and a liar used all of it with
  one window. The next firm was over its share before it had published a tenth of a 2 MiB budget. The allowance is now 2/5 of the gap.
- 64 replicas with in-memory stores, 40 firms, Zipf-skewed 2 KB messages and one node absent, with 1/40 of a 6 GiB budget: after about
  2.5 budgets of traffic, 30 MiB were held. The busiest firm had 3 MiB of a share of 82 MiB. Its window was small at this scale and
  kept it below its offered third of the traffic; the full third would be under 10 MiB.
- `scenarios/absent-member.toml` passes more than two budgets of 128 MiB through 16 nodes while a liar releases nothing. With shares,
  148,817 of 156,000 messages were certified and 6 of 24 publishers stayed refused (one run). It tests compaction close to a full
  disk, so at first it ran with a switch that turned shares off, as did the storage tests in which one firm fills the budget.

## The ratio

A switch that lets one firm stop all others is no fix for a scenario that the defaults fail, so it was removed. Sampled every 2 s,
that scenario ends with 87.9 MiB charged of 103 MiB that can be held, 28.5 MiB of them to the busiest firm. By calculation, at 4 firms:

| Limit beside the reserve | One honest firm alone | One liar | The next firm after it | Result |
|---|---|---|---|---|
| What is free | 44% | 53% | 21% | The scenario fails |
| Three times that | 62% | 68% | 16% | After a flood, the next firm exceeded its share within a tenth of the budget |
| Eight times that | 73% | 76% | 11% | Not built |
| **Eight times that, at most 55%, and acks up to 65%** | 55% | 65% | 21% | Both pass |

No single ratio serves both: skewed traffic needs a high one near a full disk, and a flood needs a low one on an empty disk. The
cost is that two flooding firms leave the others only the reserve; at the first ratio that took about three.

Each chain at first had its firm's whole allowance, so a firm with several nodes had several between two measurements. They now divide it.
Each further chain can still add a window of undelivered batches: two real nodes of one firm filled 80% of the space in a budget of
256 MiB. Counting those against the whole firm failed in the simulator, where a lying sibling then stalled an honest node without a refusal.

The total first took, per segment, the larger of its size and the batches that it delivers. Under a flood those batches are in earlier
segments, and `status` showed 317 MiB held of that budget.

## Not covered

Acks, and batches that a liar's opening has superseded, are charged to no firm. They lower all shares alike until they are compacted.
