# Liars on the paths of pushes

## Problem

A push is not confirmed end to end, so a liar can [return credit and drop it](scale-collapse.md#traps). The test liar had no behavior aimed at the links.
It now has four, in the random seeds and on real processes: `drop_pushes`, `false_announcements`, `repeat_batches` and `false_credit`.

`tests/lying_links.rs` runs 13 nodes in three regions at a round trip of 160 ms. Four of them lie from the second second on. With those four silent, the p99 settles at about 360 ms.

## A feed was too small a unit of repair

With `drop_pushes` the p99 stayed near 850 ms, although 64 nodes in `scale_collapse` had settled at 420 ms. I guessed that subscriptions flapped. A trace of every request
showed that they held, and that **new feeds kept failing for the first time.** A chain near the size for stripes uses each of its eight stripes only now and then, and each
paid its own timeout in each region. All feeds with one first exit share their path, so one repair should cover them.

| p99 in ms, in the 1st to the 4th second of the lies | Dropping | Also repeating batches |
|---|---|---|
| The first version | 1,075; 916; 805; 890 | 2,284; 2,230; 2,574; 2,685 |
| Only responses count against the budget for duplicates | 975; 926; 778; 891 | 676; 629; 307; 305 |
| The second repair subscribes to all feeds of the path, and a lasting fault holds them | 1,092; 583; 427; 329 | 674; 983; 322; 322 |
| The first repair does | 1,109; 513; 670; 327 | 666; 656; 327; 329 |

**That was tuned on liars alone, and was wrong on real machines.** Any two repairs within 30 s counted as a lasting fault, and starved relays cause those all the time. So nearly
every path was held, and 13 to 24 times the payload crossed regions in [that set](../measurements/reference-runs.md). [Dissemination](dissemination.md) has the correction.

Rejected without a run: one feed per exit, because a lying exit's own batches would arrive twice and end the subscription; and one feed for all stripes of a signer,
because a hot sender would then depend on one connection.

## What remains

| Case | Cost |
|---|---|
| A path that is first used long after the onset | One repair, of 300 to 500 ms |
| Liars that keep changing their credit | The p99 of a second varies between 320 and 930 ms |
| Liars on all links of a node | 660 ms at 13 nodes. At 64 that node stays about 2 s behind, and [delays no other](starved-beside-liars.md). |
| 21 dropping liars and 0.1% loss, at 64 nodes | Single nodes still stall for up to 2 s. The cause is not established. |
| A region returns beside 13 dropping liars | Its last node needs 8 s after 5 s of absence, and up to 36 times the payload crosses regions meanwhile. Each of its nodes fetches its own backlog. |

The first test of the bypass asserted the last second's p99 with chains near the size for stripes, and failed by chance when a rare stripe was first used then. It now has
chains that are always or never striped, and the mixed load is held to the bound of one repair.

`scenarios/lying-links.toml` drained without a violation on 16 real processes. So did three runs on 843448c2. The machine had a load average of 70 to 130, and the p99 was 1.2 to 5.4 s before the lies, so the
latencies say nothing.

## One silent peer stopped a catch-up

In the run with the returning region, one node delivered nothing for 5.5 s with idle cores. Its trace showed one chain without a certificate, which a download of ranges covered.
The first range of that download had been requested from liars, which cost 2 s and six round trips each. A starved or stalled honest peer has the same effect.

| Version | Highest lag of the last node | Its lag 7 s after the return |
|---|---|---|
| Before | 11.8 s, and rising | 11.8 s |
| A range that blocks its chain is also requested elsewhere once its peer has answered nothing for 0.5 s and four round trips | 10.1 s | 7.0 s |
| That request does not wait for the byte budget, which unanswered requests had filled | 7.7 s | 1.2 s |

The last row also has the corrections of subscriptions and stripes, so it overstates that change.

## Other tests that the new dissemination changed

- `g2_correction_quorum_needs_no_path…` needs the nearest peers to be asked first, and the one that answers an empty fetch is now asked last. The test rotates its peers, with the same bound.
  Removing that penalty instead made `g2_nearest_f_liars_cost_at_most_one_decoding_each` take 7 decodings instead of 6. So both bounds hold only for one order of the peers.
- `returning_node_compacts_its_backlog…` and `m10_final_acks_end_no_recovery` withhold a node's statement, which peers now serve on request. They drop its forwarded acks too.
- The simulator's second disk model is deleted. Seed 8 of `distant_followers_catch_up_with_other_seeds` drains with overlapping commits.
