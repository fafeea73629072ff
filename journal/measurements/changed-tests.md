# Tests that changed with confirmations

A model developer who had not changed these tests compared them with 7fc9b6a, and ran the simulator's on both versions.

## Recovery from a slow link

`assert_recovery` in `congestion.rs` limited the last second's p99 to twice the baseline. [B9](../decisions/confirmation.md) raised the baseline, so the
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

Other seeds of the distant followers' test showed [a bug](../bugs/follower_never_catches_up.md).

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

## Tests that changed from def3f22 to b55ea40

Each was checked by a model that did not write the change. It only read the code, and ran nothing. The figures are the authors'.

### `retention.toml` with `--max-backlog 2000`: weaker

The old run was wrong to forbid every refusal at 9,400 messages/s on any machine, because backpressure may refuse. It failed with four
`OVERLOADED` at 8,023/s, on a host with 2.4 cores of steal. With 10 ms more per sync, both 7fc9b6a (4,410 to 4,547/s) and def3f22
(3,952 to 4,139/s) fail. That difference of 10% may have contributed to the failure.

The new run is a change of the workload, and is not as strict. It still passes every message through the budget without a refusal, under
the checker. It still fails if no message can be offered for 10 s. But each offer restarts `drain_timeout`, so it no longer detects:

- A loss of throughput of any size, or repeated stalls below 10 s. A backlog of 3 s caused a refusal before.
- Deletion or compaction that is too slow for 9,400/s, if delivery slows with it.
- Memory above 512 MiB, disk use above the budget or a false refusal that needs a backlog above 2,000 messages, which is about 4 MB.

No other scenario of `scripts/test` limits refusals, latency, memory or disk use. The promise test checks the last two under its own load.

A rate in real time has no form that is independent of the machine. The bounds do: a second run at the full rate, with every expectation
except `refusals`. A run of the simulator could check the rate in simulated time, though not the cost of the real code. Neither existed at
that check. Both [were then added](../bugs/retention_scenario_needs_fast_machine.md).

### The other tests

| Test | Was the old one wrong or outdated? | The replacement |
|---|---|---|
| `check_own_batch` | Outdated: a liar's forged message has no recorded `after`. | Slightly weaker. It also skips a real client's `after` if a liar's superseded batch has that message, even in that client's own retry. |
| `check_acked_numbers` | Outdated: a copy must reuse an acked number. | Slightly weaker. A copy from one sibling is exempt for every sibling, also an honest one with other content under that number. The republisher can do that only if both are superseded, which the check does not require. |
| `damage_object` | Wrong: it could destroy the last intact copy of an index, contrary to its comment. | As strict within the promises. No recorded seed needs the change. |
| `d6_superseded_batch_keeps_its_numbers_until_the_opening` | Outdated: it required the refusal that was the bug. | Stricter: it checks the copy's content, and one duplicate at each node. |
| `s2_recovering_node_without_a_quorum_compares_no_retry` | Wrong: it forbade a promised receipt. | Stricter: four cases, exact reasons, and neither a conflict nor a confirmed next number. A gRPC test sends other content. |
| `read_whose_end_may_cover_an_undelivered_copy_waits_and_says_so` | Outdated: a running sender now ends the wait. | The same assertions with a stopped sender. A new test has the running one. |
| `assert_refused` | Incomplete: `RECOVERING` is temporary. | As strict. |
| `send_signal` | Wrong: it returned before `SIGSTOP` had taken effect. | As strict. Its loop has no timeout, so a zombie process would hang the test. |
| `unsent_batch_two_contents.py` | Wrong: two subjects caused a conflict at number 1, before the trigger. | Stricter. |
| `b9_node_with_an_unconfirmed_delivery_is_not_current` | Outdated: peers forward reports. | As strict. |
| `g5_every_message_outlives_a_false_floor_and_both_honest_holders_disks` | Too weak, and outdated by forwarded reports. | Stricter. |
| `g4_disk_loss_ends_every_abandonment` | Outdated by G7. | As strict. |
| `commit_that_switches_to_a_spare_adds_one_sync_and_grows_no_file` | Outdated: the missing sync was the bug. | As strict: an exact count. |
| The assertions of `ShareExceeded` | Outdated by a new field. | As strict in storage, and stricter in the protocol. |
| The `d4_` tests of the producer limit | No; only the set-up moved to a function. | The same assertions, and more tests. |
| `server_that_never_answers_delays_neither_clients_nor_shutdown` | Too weak: `dev` hid a hung shutdown. | Stricter. |
| `inject_at_each_request`, `assert_recovery`, `check_disk_replacement`, the fuzz seeds | Too weak. | Stricter. |
| Seed 205, `distant_followers_catch_up_with_other_seeds` | Outdated: they expected a failure. | Stricter. |
| `d3_read_keeps_the_causal_order_while_the_node_is_still_delivering_its_end`, `check_incomplete_copy`, three mutants | No; they follow changed code. | As strict. |
| Seven deleted scripts of `tests/known_bugs` | Outdated by fixes. | Each has Rust tests, which use no separate processes. CI had skipped the scripts. |
| `test_references_to_a_reused_number_follow_their_instruction` | Wrong: it required a guess that could cancel another order. | As strict. New tests cover the question and both answers. |
| The tester's script of `restore_partial_profile` | Outdated: a publisher now waits for every node after a start of its database. | As strict: one wait precedes the fault. |
| The tester's script of `interrupted_calls` | It tested a released promise that CPython cannot keep. | Weaker: it tests a new recipe. An application that only repeats an interrupted `publish` can still pay twice. |

### Promises that became narrower

| In 7fc9b6a | Now |
|---|---|
| An interrupted Python `publish` queues nothing. | The application must compare `publish_count`. This changed before def3f22. |
| A client's flood affects only itself. | It could suspend every client's unnamed producers, which is [fixed](../bugs/flood_suspends_other_clients.md). On a saturated link, their messages still queue behind it, as in 7fc9b6a. |
| An honest node sends only what its own clients have published. | It may copy what a lying sibling has made up. |
| A recovery within `f` faults needs no operator, given a sufficient budget. | With an archive that ends before the log's start, it needs an adoption. |
| The runbook's procedure for a lost disk works for every consumer. | A filtered one [needs `--from earliest`](../bugs/filtered_consumer_stuck_after_lost_disk.md), which would not report a gap. No test covers that. |

## `check_held_space`

Seed 978 failed at b55ea40, because a node charged a chain for bytes "that nobody holds". That node had just started from a backup. Its log had
released the batches, but the upload of a new generation was unfinished, so the archive held them (G3). The check knew only peers and
consumers as holders. A model that did not write the change confirmed that from the trace, and found the first replacement weaker: it exempted
any archive that was behind. As that model proposed, the exemption now needs a restart, damage or a fault of the archive.

## Changes from 4f361cd to c1a537a

A model that did not write these changes read them. It ran nothing: no test, mutant or scenario.

| Test | Was the old one wrong? | The replacement |
|---|---|---|
| `check_acked_numbers` | Outdated: a number after a conflict is now [free](../bugs/copy_overtakes_predecessor.md). | Weaker than that fix needs. `follows_conflict` accepts a conflict in any logged batch, even a third sibling's undelivered or dropped one. The node compares only delivered batches and its own. The filter must also require that the sender is `node`, or that the batch is the delivered one at a height within `log.delivered`. |
| `returning_node_waits_for_waiting_consumer.py` | Outdated: its default case is fixed. | As strict for the lost disk. Weaker for the intact disk: `g7_returning_node_reaches_a_cursor_*` commits the cursor without a subscriber, and `full_node_shows_a_consumer_*` restarts no node. The former default case (4 nodes, 12 MiB, 45 s) must become a test that has to pass. |
| `returning_node_compacts_its_backlog_while_another_member_is_absent` | Outdated: the node now learns the release that the test must withhold. | As strict: the same precondition, budget and assertions. |
| `damaged_own_batch_that_no_peer_has_stops_the_node_and_a_restart_recovers` | No; the set-up moved to a function. | As strict. |
| `distant_followers_catch_up_with_other_seeds` | No. | As strict: the same 12 seeds, and `thread::scope` propagates a panic. |
| `scripts/test`, `scripts/test-python` | No. | As strict. The release build's status is checked before the first Rust test. Python has 4 workers instead of 3. |
| The mutants "D3 cursor served early", "G7 no order" and "G1 lagging node ignores what all have released" | Two were outdated by changed code, and the third did not compile. | As strict: the same mutations. |
| `check_histories`, `create_groups`, `answer_query`, `ScriptedNode` | No; they got parameters. | As strict: the defaults are unchanged. |
| The deleted `slow_disk_fails_shutdown.py` | Outdated by the fix. | As strict: a CLI test requires status 0 of a real process. |
| The deleted `copy_overtakes_predecessor.py` | Outdated by the fix. | Stricter assertions in four tests, which use no separate processes. They end before the opening, so none checks that subscribers then see both messages in order. One must deliver the opening and assert that. |
| The deleted `damaged_superseded_batch_not_repaired.py`, with `superseded_support.py` | Outdated by the fix. | Slightly weaker. The script required a receipt for a retry with equal content; `d6_damaged_superseded_batch_is_copied_from_a_peer` submits only other content. It must also submit "a" and require `Certified`. Its damage is a mocked read failure. |

### The proposal for `absent-member.toml` is not as strict

The [proposal](../bugs/absent_member_exceeds_share.md) raises the budget to 224 MiB and the absence to 39 s. With `k` = 4, `m` = 2,100 and
`b` = 1,000, `G` of docs/operations/capacity.md is about 633 bytes per message and 406 per batch. The liar holds the whole run.

| Calculated | Present | Proposed |
|---|---|---|
| Messages; duration | 156,000; 34 s | 258,000; 51 s |
| `H`; the promised 0.66 `H` | 91 MiB; 60 MiB | 172 MiB; 113 MiB |
| Sum of `G` | 107 MiB, 1.18 `H` | 176 MiB, 1.02 `H` |
| Payload per budget: absence; whole run | 2.01; 2.38 | 2.04; 2.25 |
| The quiet machine's held space, scaled, against the share's limit | 103 of 99.5 MiB | About 163 of 178 MiB |

The present scenario does ask for more than the documents promise. So does the proposal, and so would any budget: twice the budget needs 0.68
budgets of `G`, and 0.66 `H` is under 0.56 budgets. That promise is a lower bound, so it does not show the scenario to be wrong, and
docs/design/performance.md records three runs without a refusal. The proposal dilutes the fixed overhead and the 12 s outside the absence. That turns a deficit
of 4% into a margin of 8% without a change of the product. It may be an additional scenario, but it replaces nothing, and the bug stays open.

### Follow-up on the copies of superseded messages

`follows_conflict` now counts only the node's own and delivered batches. `d6_opening_after_a_conflict_shows_the_superseded_messages_in_order` delivers the
opening. The test of a damaged batch now retries equal content. In the protocol, that retry gets `Compare` with the copy's fingerprint, and the next number `Certified`.
