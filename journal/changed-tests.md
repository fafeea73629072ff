# Tests that changed with confirmations

A model developer who had not changed these tests compared them with 7fc9b6a, and ran the simulator's on both versions.

## Recovery from a slow link

`assert_recovery` in `congestion.rs` limited the last second's p99 to twice the baseline. [B9](confirmation.md) raised the baseline, so the
limit rose by twice its cost. It is now twice the earlier baseline, plus one network delay of 40 ms.

| p99 in ms | 7fc9b6a | With B9 |
|---|---|---|
| Baseline | 107 | 159 |
| Last second, with a slow node; a slow region | 119; 146 | 181; 194 |
| Its limit | 214 | 318, and now 254 |
| The least that counts as a queue | 342; 472 | 477 |

The limits of the burst test never changed.

## `g5_every_message_outlives_a_false_floor_and_both_honest_holders_disks`

It compared only the IDs in the second holder's log, because that node has no quorum of reports. The absent node now returns, without
frames from the liar, and both holders must then show all 35 messages, as in 7fc9b6a. Before that, the second holder shows the 30 that
the absent node has reported.

## Seeds

Other seeds of the distant followers' test showed [a bug](bug-follower_never_catches_up.md).

Those of `starved_node_gives_up_relaying_before_it_falls_behind` showed a cost in latency that exceeds one network delay:

| Seeds 0 to 7 | 7fc9b6a | With B9 |
|---|---|---|
| The worst second's p99, in ms | 390 to 540 | 513 to 853 |
| Seeds that miss a limit of the test | None | 2, 4 and 5 |

Nothing sustains itself. Those three are back at 215 ms by second 7, stay below 240 ms until second 29, and receive each byte once.
`starved_node_stays_current_once_its_queue_has_drained` now runs them. The node has 0.013 cores to spare, and probes and reports take a part
of that. This probably explains the longer queue, but was not measured. The first test keeps its seed and limits, which allow
80 ms for B9: one network delay and two intervals.

## Fuzz seeds

Giving the liar its own producer did weaken them. The siblings no longer sent the same message, so no delivery record had a duplicate (D3).
Both now also send one message of an unnamed producer. `seeds_include_a_delivery_with_duplicates` failed before.

## The hang of `b9_retry_waits_only_for_the_confirmation_of_its_own_number`

Its first filter dropped every ack that reported the second batch. A send queue replaces a waiting ack with its successor, so under load
a peer's vote can leave only inside its report. The node then had neither a quorum nor a claim to fetch a certificate for.

`b9_one_report_lets_a_node_without_any_vote_deliver_but_not_confirm` forces that order. Without reports the node does not deliver, and with the
one that the present filter passes it does. The hang itself was not reproduced. The present test passed 20 of 20 runs at a load
average of about 30 on 8 cores.
# A check of exemptions, changed tests and unconfirmed causes

A model that wrote none of them checked these, all from before 7fc9b6a. It read the commits, and ran only what is stated.

## Exemptions of the promise test

No fix has made one unnecessary. Both of CI's commands passed at def3f22 on an overloaded machine, with each use of the second exemption logged.

| Exemption | Finding |
|---|---|
| A recovering node may fail to start on a full file system | Still needed: the start may have to mark the loss or complete a snapshot. It applies only during that fault, to that error and before the node has started. Neither run has that fault. |
| A subscriber may fail after 30 s unreachable, or 8 s without a current node | Both are the documented timeouts. The runs used it 0 and 8 times, each for a stopped, silent or recovering node, or a lost quorum. The subscriber resumes, and must still get every message. Weakness: the test does not check that a fault was active. |
| A disk counts as recovered despite missing shards | This excuses no violation. It lets the next disk loss start earlier, so it only makes a run harder. |

The run of 21 minutes was not repeated, and says nothing about this build.

## Changed tests

| Change | Verdict |
|---|---|
| 19b98fd expects readiness only after the consumer has resumed | Right. A new disk cannot know the commit, so the consumer must hold it. The test now also requires all 120 deliveries before that. |
| 4d9f2ee takes the congestion baseline from before the fault | Stricter: the old one included messages that the fault delayed. |
| 1fcec8c lets the ledger test's liar keep its feeds | Stricter: the liar makes more copies, and no assertion changed. |
| The budget harness can charge held data to no firm | It had left the small file system without shares. Since af09b32, both tests of the refusal run both ways and check the holder. |
| 8d04730 replaces three `s4_` tests | Stricter. They had accepted a recovery that ends with an unreported chain, and now require a report and no warning. af09b32 restored the one lost case, a certified parent. |

## Unconfirmed causes

| Failure | Finding |
|---|---|
| [`DISK_FULL` after a return](full-after-return.md) | Two causes have evidence, and the third only a calculation. The scenario was not run for this check. A fourth cause of a full returning node, below 7 nodes, is [now fixed](bug-late_message_blocks_catch_up.md). |
| [559 MiB in the soak](producer-state.md#memory-in-the-soak) | Unconfirmed. The failure was never reproduced, and the soak was not repeated. |
| [An archived certificate reported as deleted](simulator.md) | The fix in 24de592 covers the reader of certificates, and has a test. No seed of the failure is on record, so the cause is likely and cannot be confirmed. |
