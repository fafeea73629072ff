# Starved machines beside liars

## Problem

On the [fifth set of machines](../measurements/reference-runs.md), the p99 was 30 s beside 21 liars, 2.3 s at 0.1% loss and 2 s after a jump from idle. The simulator had
410, 380 and 560 ms. Nodes log the stages of every 257th batch, and those traces say where the time went.

| Run | Batches | Stored at the median node, p50 | Delivered there | What set the p99 |
|---|---|---|---|---|
| 0.1% and 1% loss | 516 | About 130 ms | None took over 600 ms | Messages that waited before their batch was signed |
| A jump from idle | | 100 to 250 ms | 280 to 610 ms | The same. The p99 stayed at 0.9 to 2.9 s for 12 s, and the receipt's p50 fell from 715 to 500 ms in 4 s |
| 21 liars | 131 | 167 ms | 2,196 ms | Three starved honest nodes, which every quorum needs |

- **Loss was not the cause in the run with loss.** Parity hid it. One node lagged by 3 to 4 s on a machine that lost 2.2 cores, and signed only 23 batches a second. Its
  publishers have about 1% of the load, which fits a p50 of 400 ms beside a p99 of 2.2 s. No trace shows them directly. I had guessed TCP's timeouts.
- **Beside liars, the slowest machine is the limit.** Nodes 16, 32 and 38 stored batches 2 to 12 s late, and the first two lost 1.6 to 2.5 cores. The null broadcast's last
  node had 3.7 s on those machines, so no protocol reaches 750 ms there.
- **The rest was ours.** Batches of congested senders took 0.6 to 2.5 s to reach the median node, against 150 ms for other senders.

## In the simulator

Its liars had either acked or published nothing, and were never combined with starved machines. The new case is
`scale_collapse --nodes 64 --skew 1 --seconds 12 --abstaining-count 21 --slow-count 4 --slow-cores 1.3 --pause-rate 1 --fault-start 0 --fault-seconds 100`, or at half of
that size with 1.1 cores. At 32 nodes, seeds 2 and 4 stayed at 2 s for good. I printed the path of every late batch, and the state of the subscription at every repair.

1. **A congested signer's batches had no way out.** It hands them to a neighbor, which may be a liar, and it served no subscription. Other regions waited 1.5 s for its claims. This was also the
   [regression](paths-and-parity.md#after-the-corrections) with liars on all links of one node.
2. **A congested node cancelled its subscriptions.** Where all honest nodes of a region were congested, every batch of a liar's path took a repair: 10,940 in 8 s.
3. **Subscriptions ended each other.** Three copies from a neighbor ended one, although they came from that neighbor's repairs, or from a subscription that it had just ended.

Cells are the mean of each second's p99 at the 90th percentile node, in ms, from the fourth second on. Each row adds to the one before, and is one run at 32 nodes.

| Change | Seed 1 | Seed 2 | Liars on all links of a node, last second |
|---|---|---|---|
| Before | 616 to 848 by second | | 2,190 |
| A signer serves its own feeds under any load | 722 | 2,019 | 399 |
| A subscription ends once it has been unneeded for 400 ms | 671 | 1,661 | |
| A node that alone is congested keeps its subscriptions | | 1,067 | |
| A signer's claims wait by its write interval, instead of 1.5 s | | 927 | |
| Late second copies end a congested node's subscription | | 802 | |

| 64 nodes, seeds 1 to 4 | 90th percentile node | Last node | Bytes across regions |
|---|---|---|---|
| Before | 867; 800; 745; 942 | 1,240; 909; 818; 1,163 | 6.6 to 7.9 |
| The first four changes | 738; 700; 677; 892 | 794; 767; 748; 973 | 7.7 to 8.7 |

The runs are chaotic: a change without any effect on the cause moves a cell by 10%.

**The rule of 400 ms replaces two.** Three duplicates had ended a subscription, except in its first 500 ms without relays. That exception was the third cause, in the only
topology where a test had shown it. With pauses and no liars, two seeds had 506 and 496 ms with the rule, against 546 and 517 with three duplicates, and a third had 553 against 502.

## What failed

The burst is `--nodes 32 --seconds 12 --fault-start 1 --fault-seconds 4 --burst-factor 2 --cores 1.9 --spread 0.33`. Its p99 in the 11th second was 612 ms before, and 609 with the changes above.

| Variant | Result |
|---|---|
| Congestion never ends a subscription | The burst: 1,471 ms, and 1,211 with the rule for late copies. So subscriptions still end when over a third of a node's links are congested too. |
| Only a queue of 400 ms ends them | The burst: 1,915 ms |
| A congested node serves all subscriptions | The burst: 2,257 ms. Beside liars, 982 against 1,067 ms with one seed, and 1,991 against 1,386 with another |
| Only pushes over the feed's path end a subscription early, and pulls after 400 ms | 731 against 671 ms, with more code |
| A node that is congested again within 5 s stays so for four times as long | No difference in 16 s |
| A peer with an unanswered request is asked last | A returning region peaked at 8.7 s instead of 7.9 |

## Slack for a starved node

In `starved_node_gives_up_relaying_before_it_falls_behind`, a node has 15% more CPU than receiving takes, and the limit is 227 ms. The changes above redrew that test, and it failed.
The node was about 94% busy by the model's costs, so its queue set the p99. Cells are the mean of three seconds with three seeds; without the CPU limit it is 195 ms.

| Change | p99 in ms |
|---|---|
| None | 238 |
| Echoes are requested at every eighth write of a congested link | 237 |
| Its partners also announce their acks only in every eighth round | 224 |
| A congested signer hands its small batches to an exit too | **210** |

Half the least write interval, a shorter tick and a faster decay of the interval each changed it by under 5 ms. At 64 nodes, the last change saves a congested node
13 of 14 copies of its own chain. Beside liars its exit may be one of them: seed 2 went from 802 to 1,055 ms, and a run with slower machines from 735 to 767.

With that slack the node left congestion every 6 s, resumed relaying, and had a second of 348 to 499 ms each time, which failed `starved_node_stays_current…`. So the longer
hold after a relapse, which had shown nothing above, is in after all. That test's worst second is now 221 ms against a limit of 266; it had been 238 to 273 over 16 seeds.

## The test that needed the special case

`node_with_a_tenth_of_the_needed_bandwidth_delays_no_other` took 657 ms against its limit of 655, as it had with every least hold of a subscription. The hold was not the cause. It only moved
a spike of 800 ms into the measured period. The slow node's echoes waited in its own full link, so after 1.5 s it stopped pushing its batches, first to its neighbors, whose connections were the
fullest. Other regions delivered those batches, and the neighbors' requests waited in the same link. Credit now also covers the queueing delay of the peer's connection, and the test takes **354 ms.**

## A returning region

`--nodes 32 --skew 1 --seconds 17 --dropping-count 6 --loss-percent 0.05 --slow-region 4 --slow-cores 0 --fault-seconds 5`. Two traces showed two faults:

- **Liars held 45 of the 64 MiB that a returning node may request,** and got more requests until the first timed out after 3 s. The time since a peer's oldest request last made progress now counts as its delay.
- **A failed stripe of a busy chain was never subscribed to.** After 0.5 s its holes counted as a backlog, whose requests were no repairs. In one run it stayed 800 ms late for good in a region that had not been away.

| Seeds 1 and 2; p99 in ms at the last node | Highest | Messages of the 6th second after the return |
|---|---|---|
| Before these two | 9,875; 9,127 | 2,263; 2,091 |
| A stalled request counts against its peer | 6,974; 7,819 | 1,119; 1,350 |
| A backlog's repairs subscribe too | 6,881; 6,942 | 550; 1,049 |

The second change is not always a gain. In a run without loss, the two honest nodes of a distant region subscribed to more than one connection carries, took themselves for congested, and had 2.9 s instead of 1.9.

## Against the goals

One simulated run per row at c760eaf0, with the faults of [`measure_goals.sh`](../../experiments/dissemination/measure_goals.sh): 64 nodes and 50,000 messages a second. Cells are the p99 in ms at the 90th percentile node.

| Case | Goal | Worst second | Last second | Bytes across regions, last second |
|---|---|---|---|---|
| No fault | 450 | 379 | 376 | 7.7 |
| A jump from idle, on new connections | 1,000 | 589 | 379 | 7.7 |
| 0.1% loss; 1% | 500; 700 | 382; 383 | 365; 363 | 13.7; 17.3 |
| 1 node paused for 3 s | Within 10% | **566** | 365 | 7.8 |
| 21 silent; with 0.1% loss | 750; 1,000 | **1,246; 1,404** | 496; 499 | 5.6; 10.0 |
| 21 dropping liars; with 0.1% loss | 750; 1,000 | **907**; 929 | 404; 405 | 10.3; 19.1 |
| The same on all links of one node, without loss | 750 | **1,344** | 480 | 10.5 |
| 21 liars that ack nothing | 750 | **1,370** | 519 | 8.0 |
| The same beside starved machines and pauses | 750 | **1,681** | 703 | 7.3 |
| 13 dropping liars, 0.05% loss, a region paused for 5 s: the last of the other nodes | 1,500 | 920 | 704 | 16.4 |

The last node of that region is within 1 s for the messages of the 8th second after its return. Every worst second is at the onset of its fault.

On the sixth set of machines, with the changes up to the exit for small batches, and a larger window for senders, 21 liars had a p99 of **6.0 s** and a receipt p50 of 1.4 s. Batches were stored at the median node
within 481 ms at the 99th percentile, against 3,985, and delivered after 1,107 ms at the 50th, against 2,196. Sets differ, so this ranks nothing.

## What stands in the way

- **Starved nodes ack 0.3 to 1.2 s after they have stored a batch,** on that set. They wait for its dependencies. Probably others deliver those by a liar's certificate, which holds its withheld vote, and a congested node
  requests a certificate only after 370 ms and its queue. The simulator's traces show such waits too. I did not change that delay.
- **The onset of a fault** costs a timeout and a round trip, because one copy crosses regions.
- **A congested node without an honest neighbor** keeps everyone at 1.1 to 2 s while every quorum needs it (32 nodes, seed 4). A node with liars on all links stays 2.4 s behind.
- **These changes cost a common overload up to a second of draining.** In the burst's 11th second, two seeds have 901 and 788 ms, against 612 and 416 before. Beside dropping liars, 10.3 times the payload crosses regions instead of 9.4.
- **The code grew:** 4,743 lines against 4,644 at 73f6dfe4, counted without unit tests over dissemination, the peer table, their timing and the link update. The lag verdict stays, because postponement, the vote on an epoch and remoteness read it.
  The stretch stays too: with fixed intervals, the burst's last node ended at 577 and 1,308 ms, against 543 and 423.
- **Duplicates inside a region** are 5% of the bytes on real machines. I delayed by one round the announcements of what an entry has pushed. On 16 real processes that saturated 5 cores, three alternating runs had 13.4, 7.2 and 6.6%,
  against 5.3, 19.5 and 6.6% without it. Most nodes were congested, so that load cannot tell, and the change is dropped.
