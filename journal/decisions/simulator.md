# The simulator asserts rules, not only promises

## Problem

The first random test ran 8 seeds on a mock log and compared the deliveries at the end. It had no
store, no lost disk and no liar but a twin. A comparison of deliveries is also a weak oracle: a fork
takes an equivocation, two quorums that overlap in the one broken node, and a delivery on both sides.

## Decisions

| Question | Choice | Instead of |
|---|---|---|
| What to check | Each rule, on the record or message that could break it, against a separate model of each log | Promises alone, which need the coincidences above |
| How to find a missing sync | Cut the power of a copy of the disk after each start and failed operation, and after 1 commit in 200 | Waiting for a real power loss to fall between two syncs |
| Events | Closures | One enum, which every fault and client would have to extend |
| Violations | Panics. The hook reports the seed and parks its thread, since release builds abort when it returns. | A process per seed; `Result` everywhere, which would still miss the product's own assertions |
| Signatures | Real, but a frame is verified once for all receivers, and 1 honest ack in 32 | A fake scheme, which needs a switch in the production code |
| Coverage | An array of counters in the replica | Global counters, which mix parallel seeds |
| Mutations | One build of a copy, each mutation behind an environment variable | A build per mutation, at about 30 s of CPU each |

## Sensitivity

The first failing seed, counted from 0, with one rule removed. Seeds shift with every change, so these
show only the order of magnitude.

| Removed | Seed |
|---|---|
| One from the quorum; durability in B1, B3 or B5; B1's dependencies; the gap check of D1; one S2 response | 0 |
| Dependencies in B3 or B5; B4; the cursor rules of D3; `after` | 1 to 4 |
| D1's comparison; D3's fingerprints; B3's link; signatures | 8 to 15 |
| B8: superseded tip, superseded signer, one sender incarnation | 2, 19, 60 |
| S2's lost acks; S4 | 23 |
| D2; D5 at the ack or at delivery | 33 |
| B3's body digest (4 nodes) | 41 |
| The sync of a commit, a replaced file, its directory, a finished or truncated segment, a recovered tail or a carry file (4 nodes) | 0 to 16 |

Two mutants first survived, and each led to a new check: one header digest has one body, and no node
leaves the S2 check with too few responses.

Twelve other syncs survived 100 seeds of 4 nodes, so [syncs have tests of their own](sync-mutants.md).

## The backlog phase

A range is rebuilt from shards only if every peer has compacted it while one member was away. Smaller
budgets alone do not give that: at 4 nodes, any second fault stops the quorum, and a segment is compacted
only if it is mostly control records. So most seeds now build that state first, without other faults, and
then run the unchanged fault phase.

| Share of seeds that | Before (200 seeds) | With the phase (896 seeds) |
|---|---|---|
| Delete | 54% | 91% |
| Compact | 23% | 75% |
| Rebuild a range from shards | 9% | 66% |
| Expose a liar by decoding | Under 1% | 7% |
| Skip to a snapshot | 5% | 22% |
| Skip with `--rejoin` | 0 | 9% |
| Store evidence | 20% | 22% |
| Complete a recovery | 27% | 28% |
| Leave an acked branch | 14% | 11% |
| Upload to an archive | 20% | 17% |

The cost is speed: 100 seeds of 4 nodes took 27.7 s of user time instead of 18.0 s. That is one run each on
an oversubscribed machine, and the two builds also differ in other commits.

## Bugs found

| Symptom | Cause |
|---|---|
| Peers rejected an honest certificate | Opening batches are exempt from the window, but counted against the limit on a certificate's headers. It took a window of 1 and a liar's repeated recoveries. |
| The disk budget was exceeded, in about 1 seed of 100 | Compaction wrote shards of whole ranges with a reserve of three segments ([shards](shards.md)). A large carry file did the same ([retention](retention.md)). |
| `released` was not causally closed after a snapshot (seeds 152000826, 115000410, 16000908, 17000635) | The position was a union of floors. Even an honest floor is not closed if a liar's `released` is not, because it is cut at what is stable. The transfer now raises the position to the dependencies of its attested headers. |
| An archived message was reported as deleted (seed 151000199) | A new disk was ahead of the lost one on one chain when it skipped on another. The two generations reached the next one only together, and readers ignored both. Now the later one serves what the earlier ones lack, and the archive keeps a skip's links between their copies. |
| An empty disk never recovered, with no liar | G5 asked `f+1` peers to confirm a release, but the node's last acks had reached them unevenly, and a peer's floor could pass what it remembered as released. |
| At 4 nodes, an empty disk asked for `--rejoin` although it was never abandoned | Its last release was known to one peer only. An abandoned peer then rejoined at that peer's floor, so only one floor was within the release that `f+1` peers confirm. An offer now carries a signed proof of the release ([snapshots](snapshots.md)). At 15e00d0, seeds 19000737, 114000526, 115000703, 120000285, 124000119, 127000205, 130000907, 132000556, 141000048 and 162000225 stalled so. All pass there if the stalled node accepts one peer's release. With the proof (19d5855), 114000526, 124000119, 127000205, 130000907 and 141000048 still stalled, on the newer limit to stable heights, which bfc04eb relaxes. |
| Seed 162000225 of those stalled without any warning | A floor covered a batch that the node had released during its recovery, when it signs no ack. The selection now counts the local release, which alone ends that stall. Counting deliveries instead would skip what a named consumer has not committed. While such a consumer holds the release, the node shows `RejoinNeeded`. |
| An archived message's certificate was reported as deleted | Seen once, shortly before a fix of reads whose delivery is in the log and whose batch is only archived ([archive](archive.md)). That this was its cause is not confirmed. |

A campaign at commit 29eaa7a passed 77,294 seeds and failed the first five below, none with a liar. The sixth is
from a separate run at 64 nodes. Each cause was read from the trace of that commit.

| Seed | Symptom | Cause | Change |
|---|---|---|---|
| 41004217 | An empty disk never got a snapshot | A peer wrote its base, and failed before it had saved the releases that justified it. Its floor then stayed above what it could confirm. | The releases are saved first. |
| 43003074 | Catch-up stopped, and sent no request | Shard restoration and catch-up wanted the same range. The response went to the first, and cancelled the timeout of the second. | Both get each response. |
| 40002060 | A recovery never ended, and the peers were full | Other chains' undelivered batches filled the quota, so the node did not fetch its own last batch. The peers could not deliver those before it released data. | Its own chain is exempt. Exempting all would let liars fill the disk, so the rest is a documented limit. |
| 30003375 | A recovery never ended | Two of 7 nodes recovered in turn during a third's recovery, and both listed its chain as unreported. At most `f = 2` were recovering at once. | Counting such a node toward `f` in the simulator hid the stall, and was reverted. A tip is now deferred only if it is obstructed ([recovery](recovery.md)). |
| 41000754 | A node halted without a clone | A paused peer held an announcement from the node's previous lost disk. The documented limit had named only liars. | The simulator first excused this halt. A second round now removes its cause ([recovery](recovery.md)). |
| 1103 | A committed archive part was damaged | A corrupted upload had the name, and so the intended content, of a part that a chunk already referred to, and replaced it. | Parts are read first, and uploaded only if they differ. That costs one more request per part. |

Seeds 129000016, 112000395, 140000215, 123000758, 123000335, 167000455, 153000202 and 133000728 at commit 15e00d0 stalled
because only one peer knew a lost disk's last release. All pass on that commit if one peer's report is accepted, which the
signed proof of a release now allows.

Seed 135000108 at the same commit reached the limit left by 40002060 with no liar. Three honest senders had each filled the
common quota on their own disks, and the recovering node had no room for all three tips. A sender now publishes only within
its chain's share. That narrows its window if the capacity is below `4n window_bytes`; the effect on throughput is not
measured. That was not enough: a recovering node now also states its releases ([recovery](recovery.md)).

A campaign of about 8 core-hours at 2502472 passed about 93,500 seeds and failed 46.

| Seeds | Symptom | State |
|---|---|---|
| 3105000499, 3105000798, 3106001602, 3110000132 | A subscriber skipped messages, without an error | The batch had an empty body. A chunk stores a header alone for a certificate, under the log index of its batch, and omits a body that is damaged in the log. The checksum of that record is valid. Such a read now reports damage. The first guess, an error in the simulator's cursor, was wrong. |
| 41, such as 396003208, 398001803, 399000342, 3101000339 and 3112000331 | No outcome after 600 s | A rejoining node beside `f` silent peers ([snapshots](snapshots.md#termination)). The other 36 were not traced. |
| 3103000976 | A node recovers an intact disk | A forgotten announcement, revealed at a restart ([recovery](recovery.md)) |

Of 112 seeds at 64 nodes (7e4e37c), 75 passed and 36 had not finished after 16 minutes. Seed 8505 exceeded a disk budget of
6,358,656 bytes by 2,579 ([retention](retention.md)).

Three campaigns after those fixes ran 116,744 seeds and failed 12. Eight are described in the same two files. The other four are from fce8ac3 with
a more frequent `withhold_opening`:

| Seed | Symptom | Cause | Change |
|---|---|---|---|
| 5049000628 (4 nodes) | A recovery never ended, and the peers were full | The quota again | A recovering node states its releases. |
| 5049002048 (4 nodes) | A full node never freed space | Its archive waited for a damaged batch, and the patch did not fit on the disk. | The last four patches are read from memory until they fit. |
| 5051001286 | A node never fetched a certified batch | A liar's other batch of that height waited for room in the reorder buffer, and each fetch excluded the buffered heights. | A fetch never excludes its first height. |
| 5050001490 | `TOO_OLD_TO_COMPARE` without any deletion | A faulty node of the firm had skipped the number, which is outside the assumptions. | The check accepts exactly that case. |

The next 8 core-hours, with those changes, failed 9 of 56,945 seeds. Eight were caused by the new statement of releases
([recovery](recovery.md)). In 5182005487, a consumer had committed beyond a snapshot before it was installed. Only the next
delivery would have released it, and the cluster was full. The installation now releases it.

Four shorter campaigns on successive commits then passed 80,642 seeds, and 8.1 core-hours at c5573c1 passed 65,634. None failed.

No seed has shown a fork, a wrong receipt, or a message shown twice.

Four failures were the simulator's own. Overlapping pauses reordered a session's inputs. A full file
system was never freed once nodes avoided the write that used to end that fault. An injected write
error in the archiver was taken for an unexplained one. A disk that failed only in queries kept failing
after the fault phase.

## Wrong guesses

- Twins alone rarely equivocated: 1 of 26 seeds with a twin stored evidence. Each twin now brings
  producers of its own.
- Faults at uniform times seldom interrupt a recovery: 5 of 897 seeds dropped a superseded batch.
  With faults right after rare steps, uneven weights, shorter outages and lies about recovery, 33 of
  629 did. These four were not measured apart.
- 12 of 660 seeds skipped to a snapshot. With a disk loss late in the run, 8 of 179 do.
- Small budgets make most seeds delete (390 of 660), but not compact (152) or rebuild from shards (33).

## Speed

The aim was 20 seeds a second and core at 4 nodes. Before the backlog phase, the result was
6.4 (100 seeds in 15.6 s of user time,
`cargo simulate`, on an oversubscribed machine). It was 9 before retention and archives were simulated.
A profile at that point had Ed25519 at about a third of the time, BLAKE3 and the allocator at about 8%
each, and no function of the replica above 1%. A fake signature scheme would gain at most 1.5 times.

## 64 nodes

| Cause of an unfinished seed | Change | Effect |
|---|---|---|
| A segment of 2 KiB held one ack, so maintenance took the whole run. A budget of 256 KiB held two quorums. | These sizes grow with the committee above 13 nodes. | Seed 8504 had not reached one simulated second in 150 s, and then passed in 353 s. |
| Each chain keeps one quorum, and 64 of them exceeded the minimum budget of 6.7 MB. In seed 8500, three nearly full nodes were still recovering after 30 s. | The product's minimum budget includes those quorums, and so does the progress phase's. | The seed passes, but as another run, so the cause is inferred. |
| Each ack caused a search of every queued ack for each forked chain. | First, failed searches were remembered. | Seed 8506 fell from 423 to 94 s with the same hash, but liars' announcements kept invalidating the results. |
| The same, and acks that are not current (B8) | Instead, the search skips each signer's newest reports and stale acks by their count. | About 60% of the profile fell to about 25%. |

Seeds 20000 to 20099 then all passed at 64 nodes. The slowest took over 15 minutes. They ran on a merge
that preceded 074e898, without the last changes to recovery, the batch size and the reorder buffers.

## Seeds during the rewrite of fetching

Eleven short campaigns on successive commits up to 6fe94f2 ran 49,970 fresh seeds, of which four failed.

| Seeds | Cause | Fix |
|---|---|---|
| 12007003936, 12007006025 at a1c18bc, by the new timeout | While a certified batch waited for space, an empty response to a *certificate* request counted as progress. The request was repeated without backoff, 895 times in 10 s in its test. | Only requests for batches are excused. |
| 12003000243, 12003001734 | A new check that no liar halts its own replica. One saw its forgery in a snapshot, and one a bogus opening that happened to be valid. | The liar hides both. |

The mutation script had not compiled since the Python client was added, and `--check` did not show that, because it builds nothing.
It now copies the whole tree. Of 69 mutants, one survived: a new sync that only limits latency, which now has a test. The mutants
take 15 s with 8 jobs, after a build of about 23 CPU-minutes.

12,000 fresh seeds from 31000000000 passed at 33fdf09. At f86c69b all 69 mutants are detected.

With the two mutants of G2, a run detected 70 of 71. The survivor had a test, but the script selected storage tests by file and not by
rule. It now does both, and detects that mutant.

## A seed that exhausted memory

At f86c69b, 84,536 fresh seeds from 33000000000 took 11.4 core-hours, and none failed. At 64 nodes, 102 of 104 from 34000000000 passed.
Seed 34000000046 had 11 GB after 134 s and was killed at 32 GB. Seed 34000000081 had 6.7 GB after 11 minutes, and was unfinished.

The first guess was product state that the memory check does not count, because the trace was full of reconnections and recovery
requests. A sampled heap profile instead put nearly all of 7 GB in the simulated disks. In that seed, liars keep announcing incarnations,
each node's record of one may trigger a fault, and one kind of fault cuts all power: about 1,600 starts in 1.6 simulated seconds. A start
truncates the active segment, a former spare of 2.5 MB, and the two vectors of that file kept their capacity.

Shrinking them would have been enough for that seed. Files are now shared, sparse blocks instead, so that spares, copies of a disk and the
zero payloads of latency runs are nearly free too. Seeds 0 to 39 have the same hashes as before, and took 26.3 s of user time instead of 23.9 s,
in one run each on a busy machine.

| Seed at 64 nodes | Peak memory | User time | Note |
|---|---|---|---|
| 34000000046 | 1.4 GB | 328 s | Passes |
| 34000000081 | 2.6 GB | 627 s | Passes. It was not stalled: 21 liars sign about 1,000 acks a second each. |

Both also pass at 35727ab, as do 1,724 fresh seeds from 35000000000.

## The campaign at `93381a8`

125,668 fresh seeds from 41000000000 passed in 9.2 core-hours, and none failed. At 64 nodes, 126 of the 128 seeds from 42000000000 passed,
and 2 had not finished after 10 minutes. `power-loss-hosts.toml` passed at the same commit: 7 machines lost power
together five times, and all 750,000 messages completed.

## The ready round, reservations and the closing batch together

At 2cd4b9d, the seeds of CI were stopped after 686 had passed. Seed 293 failed, through [an error in a check](../bugs/simulator_forgets_clock_jump.md).
The other runs used the code of d3974c1, with one added line of diagnostic output, on an overloaded machine.

| Seeds | Passed | Other |
|---|---|---|
| 0 to 999 and the regressions, with no counter at zero | 1,042 | Seed 100 exceeded the 300 s of wall-clock time at about a tenth of a core. Alone, it passed in 37 s of user time. |
| From 51000000000 | 5,360 | Seed 51000004753 failed. |

Seed 51000004753 showed a mistake in the fault model. The upload of the first chunk's second index copy was corrupted, and the node
noticed. Before it had retried, `damage_object` damaged the first copy. It meant to spare an index without a second copy, but checked only
that the key existed. The archiver then asked for `--adopt-archive`, as [documented](../../docs/operations/archive.md) for an index that has lost both copies, and the
check does not expect that error. The upload had not succeeded, so by reasoning nothing was released or lost. The fault now requires an intact
second copy. The archiver is right not to skip such a chunk: after a restore, it looks like one that the lost disk has released. The seed is not among the
regressions, because later changes have altered its run, and it already passed before this correction.

## With changes of members

A quarter of the seeds add, promote, remove and seal nodes. At 71e25a9, 4 of the 1,000 seeds of CI and 11 of the next 1,400 failed. Three defects
of the product and one of a check were then fixed. At 394b492, the seeds of CI pass, and 1,993 of the 2,000 from 700000:

| Seeds at 394b492 | Failure |
|---|---|
| 701367, 701455 | **G5:** a node releases a batch without its dependency. In the first, a node that is still in epoch 0 has delivered batches of epoch 4, and `clip_position` cuts the added chain off the release in its final ack. Not fixed: keeping the earlier release may make its peers hold data until it enters an epoch. |
| 700391, 701963, 1971 | A producer has no outcome 600 s after the last fault. In 1971 a chain has evidence, and a token never arrives. Not diagnosed. |
| 1399 | A learner that has never started is promoted while a voter recovers. Two of five voters then recover, and no node enters the epoch. |
| 700560, 701185, 701965 | No end within 45 s of wall-clock time |

Five random runs on real processes at 9cb8c33 each reached epoch 14 with four added nodes, and had 24 lost disks in all. Their checker reported nothing,
where a node had [learned no epoch](../measurements/checks-of-tokens-and-epochs.md) in two of five runs before.

### Their causes

| Seeds | Cause | Fix |
|---|---|---|
| 701367, 701455 | A final ack's heights were cut to the chains of its epoch. | They include the non-empty chains of later epochs. Always sending all would have made peers without the succession drop each final ack. |
| 1399, 701963; 1971, 700391 | [A promotion](membership.md#liveness-around-a-change) of a learner that had never started; of a firm's second node alone | The first waits, and the second is invalid. |
| 700560, 701185 | Two liars replayed a request for ballots at each other's responses, 16 times each: 70 million events per simulated second. | A node responds to a peer once per 100 ms. A real liar could have drawn every ballot with each small frame. |
| 701965 | No stall. Four of 13 nodes keep announcing, the window is one batch, and the run ends after 153 simulated seconds. | None |
| 523, after those fixes | [Stacked openings](../bugs/openings_fill_pending_limit.md), without a change of members | An acked opening is not superseded. |
| 2467, after those fixes | A defect of the simulator: only a liar held a promotion's succession, and the firms had started another attempt. A producer required a message of that learner. | After the faults, the operators propose that change again. No check has changed. |
| 10255, likewise | A seal was approved while most nodes were still in the previous epoch. It kept them from delivering what a final ack reported, so they never entered, and no other attempt had `q` acks. | A seal stops only a node that has entered its epoch. |
| 25235 | A defect of the workload: its `name_quotas` left out the backlog's producer, so the eleventh name was rightly refused. | The quota counts that and the joiners' names. |

`--member-changes` runs only the seeds in which nodes join or leave.

| Code | Seeds of every kind | Seeds with `--member-changes` | Failed |
|---|---|---|---|
| The fixes of promotions and recoveries | 3,779 | 2,000 | 523, 2467 |
| With the fix of openings | 1,000 | 2,219 | 10255 |
| 1c2c2af7 | 1,046 | 1,698 | 25235 |
| 39316e4c, with all these fixes | | 2,167 | None |
| The code of d7377391, which sends before the sync | 1,046 | 943 | None |

## Before the release of 0.2.0

| Commit | Seeds | Passed | Failed |
|---|---|---|---|
| de926719 | 2,000,000 to 2,015,999 | 15,998 | 2000817, a liar that [supersedes every handover](../bugs/liar_supersedes_handovers.md); 2005277, [faked congestion](../bugs/liars_fake_congestion.md) |
| 9b12e291 | From 3,000,000, for 4.4 core-hours | 25,074 | 3005935, a [wrong answer](../bugs/added_chain_lowers_firm_expiry.md) that was then fixed; 3008533, faked congestion |

The wrong answer had been reachable since firms could add nodes. It showed in two of about 45,000 seeds, and only as a difference of owners, which the check of O9 compares.
