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
