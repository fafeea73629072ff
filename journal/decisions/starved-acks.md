# The acks of starved nodes beside liars

## Problem

With 21 liars of 64, the [sixth set of machines](../measurements/reference-runs.md) had a p99 of 6 s. Every quorum needs the most starved honest node, which
[acked up to 1.2 s after it had stored a batch](starved-beside-liars.md#what-stands-in-the-way). The guess was the 370 ms that a congested node waits before it requests a certificate.

Those traces show two more things. The last three nodes to ack a batch had often *stored* it 0.3 to 2.5 s late. And for 10 s one node acked 3 to 6 s late, while the median node
delivered within 1.7 s. So it did not set the pace then; probably a liar completed the certificates with its withheld vote.

## Result

**No variant gained anything at 64 nodes, and none is built.** The simulated committee already runs at the pace of its slowest machine:

| Four seeds, the same six starved machines | 90th percentile node | Last node |
|---|---|---|
| No liars | 584 | 1,307 |
| 21 liars that ack nothing | 1,240 | 1,400 |

Cells here and below are the mean of each second's p99 in ms, from the third second on. The command is `scale_collapse --nodes 64 --skew 1 --seconds 9 --abstaining-count 21
--slow-count 6 --slow-cores 1.3 --pause-rate 2 --fault-start 0 --fault-seconds 100`. Every tenth machine is paused about 40% of the time, and some of those are also slow.
Only less work per message on such a machine would help.

Acking current batches before the backlog is not possible: B3 requires a batch's dependencies to be delivered, and those are the backlog.

## Variants

The numbers are those of [the patch](../../experiments/starved-acks.patch). A run is chaotic, and differs by 10 to 30% after any change.

| Number | Variant |
|---|---|
| 1; 16 | A congested node does not wait 240 ms more for a certificate; no node waits longer than the repair delay |
| 2 | A certificate that only peers without acks claim waits 750 ms more |
| 3; 6; 9; 10 | No 400 ms for a congested node's repairs; no 240 ms for a congested peer's response; half the wait of later repairers; none for a congested signer |
| 4; 5 | Batches are pushed to a late neighbor; by a congested entry |
| 7; 8 | The write interval ignores the lag; a congested node acks at the full rate |
| 11, 12 | All announcements also by and to congested nodes |
| 13 | A congested node postpones too |
| 14 | A batch above a gap stays in the responder's cache. Otherwise a request for it gets an empty response after a third of a second |
| 15; 36 | A request to a peer that has timed out, or whose acks lag, holds back no other |
| 18; 35; 19 | A peer whose acks lag is no exit or entry; has no relay credit; is asked last |
| 29 | Every node of a region repairs from other regions at once |

| 64 nodes | Seeds 1 to 4 | Seeds 5 to 8 | Certificates a second, seeds 1 to 4 |
|---|---|---|---|
| **None** | **1,240** | **1,186** | 85 |
| 1, 7 | 1,362 | | 91 |
| 1, 14 | 1,412 | | 104 |
| 7, 14 | 1,389 | | 93 |
| 18, 19, 36 | 1,273 | | 80 |
| 14, 18, 19, 36 | 1,466 | | 99 |
| 1, 7, 14, 18, 19, 36 | 1,461 | | 107 |
| 1, 7, 18, 19, 36 | | 1,329 | |
| 2 | 1,368 | 1,223 | |
| 4 | 1,362 | 1,198 | |

**Smaller committees misled me.** They are three times as fast to simulate, and showed gains that 64 nodes did not have. These have 32 nodes, 10 liars and 4 slow machines.

| Regions; seeds; seconds; slow cores | Results |
|---|---|
| 8; 4; 8; 1.25 | None 1,641. **1:** 1,448. **2:** 1,648. **3:** 1,669. **4:** 1,524. **5:** 1,700. **6:** 1,564. **7:** 1,473. **8:** 1,784. **9:** 1,722. **10:** 1,565. **11, 12:** 2,062. **13:** 1,661 |
| 4; 4; 8; 1.2 | None 1,853. **1, 7, 14:** 1,445. With **4:** 1,419. With **15:** 1,568. With **16:** 1,698. With **3, 6, 10:** 1,795. With **29:** 2,348 |
| 4; 6; 12; 1.25 | None 1,486. **18, 19:** 1,283. **1, 7, 14:** 1,414. With **2:** 1,623. With **4:** 1,767. With **18, 19:** 1,442. With **18, 19, 36:** 1,217. With **19, 35:** 1,343 |

The four regions are Virginia, Frankfurt, Sydney and São Paulo. In traces of 32 nodes, the late nodes had short queues, and waited for repairs around liars. At 64 nodes the last ones had
queues of 100 to 400 ms for a tenth of their batches, and pulled over half of them, which passes that queue twice. My guess is that an earlier request only lengthens it.

## The size of the code

The aim was fewer lines than the relays' 3,902. **It is missed.** The count is of `replica/dissemination`, `replica/peers`, `replica/timing.rs` and `wire/link.rs`, each up to its unit tests.

| Version | Lines | Words outside comments |
|---|---|---|
| The relays at 5fc7d67: `replica/{fetch,relay,peers}` and `wire/feed.rs`, which gives 12 lines less than the earlier count | 3,890 | 13,140 |
| de926719 | 4,743 | |
| With the exit monitor and the stretched periods | 4,894 | 16,831 |
| One topology, and one table of peers | **4,758** | 16,469 |

The last step changed no hash of 500 seeds. No mechanism was removed. Most were added for a measured case, the runs above cannot resolve a loss of 10%, and the candidates were not
run. Those are the wait for busy peers, the silence verdict, the draining rule of the input delay, the backup exit of acks, and the sharing of own writes: about 100 lines in all.
