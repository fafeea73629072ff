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
