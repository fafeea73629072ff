# Notice before publishing stops

## Problem

A dead member or a misspelled consumer stopped all publishing almost unannounced. The default 20 GiB covered 13 minutes at the
reference load. A node named holders only once it had nothing left to delete, and the alert then needed 5 more minutes.

## The default budget

| Option | Drawback |
|---|---|
| A larger constant | Wrong for most volumes |
| A fraction of the volume's size | Fills a volume that other programs use too |
| A fraction of the free space at the start | A restart on a crowded volume fixes a small budget until the next one |
| **80% of the node's files plus the free space, at each measurement** | The minimum budget is not checked at the start |

The last one reuses the rule by which a small file system already lowered the budget, and an enlarged volume needs no restart.
`rivenhall dev` still writes 20 GiB, since its nodes share a developer's disk.

## Holders

Every message is held while it is in flight, so "whoever has not released everything" would list the whole committee under load.
A holder is therefore someone who has not released what the node had delivered two samples ago, 2 to 4 s earlier.

## The time left

Free space does not predict it: a healthy node stays at 10/32 free, and so does a node that is compacting. The estimate uses the
room after deletion and compaction that the [shares](held-space-shares.md) need anyway, and takes the first firm to reach its share.
The window starts with the holding. A fixed window of a minute would, after 5 s, promise twelve times the true time.
The first version took the rate from the falling room, which other programs' files also change; it now uses the held bytes.

In one run with 7 local nodes, budgets of 200 MiB, one node absent and one firm publishing 4 MB/s, the first refusal came after 35.5 s:

| At, s | 4 | 8 | 12 | 16 | 24 | 32 |
|---|---|---|---|---|---|---|
| Predicted end, s | 44 | 38 | 37 | 37 | 36 | 36 |

Alerts depend on that time and not on the presence of a holder, because a consumer that commits once a minute is a holder most of the time.

## Consumers that never connected

A durable flag would change the checkpoint's format. A cursor already shows an earlier commit, and a running client repeats even
an empty one every 5 s, so a flag in memory covers the rest.

## The dashboard on a full disk

Four nodes of 48 MiB, one of them killed, and three firms that each publish 0.5 MB/s. The traffic ran for 12 s, paused, and ran until publishing stopped.

| | Before (de926719) | After |
|---|---|---|
| During the pause | The forecast rose from 8 s to 50 min, and the entry vanished after 63 s. | 12 s throughout a pause of 8 s. A unit test covers 120 s. |
| 11 s before the stop | "37 min" | "12 s" |
| 3 s before the stop | "36 s" | "2 s" |
| Entries at the stop | 6, of which 4 named other firms than the holder's | 1, which names the holder's firm |
| After `retention abandon` at one firm | "Wait while it makes progress", and the own firm to call | "The other firms have to run it too", with those firms |

The forecast had three faults.

- It averaged over pauses. Its clock now stops while the held size is unchanged. That is pessimistic for sparse traffic, which is the safe side.
- It needed a minute to follow a rise of the rate. It now also tries the last 5 s. Only growth above the minute's earlier peak counts there, because a
  consumer that commits in steps would otherwise raise an alert in each step.
- It assumed that a share falls as fast as the held data grows. A share stays at its maximum, and then falls eight times as fast.

A restart loses the samples, so a quarter of the budget in held data has an entry by itself.
The test on real processes found one more symptom: peers at a firm's share withhold their acks, so the dashboard said "no quorum" and called them stalled.
In the first seconds of a flood the holder is not named yet, and the symptoms still appear alone.
