# Independent checks of tokens, epochs and showing from memory

[Tokens](../decisions/tokens.md) with the upgrade, [epochs](../decisions/membership.md), [showing from memory](../decisions/stalled-disk.md), the new dissemination and
`PublishSessions` landed within one hour, each tested alone. A model that wrote none of them ran them together on real processes, and
checked what the clients had sent and received against the [guarantees](../../docs/usage/guarantees.md).

## Method

A random run has 4 to 8 nodes in firms of 1 to 3, TLS, and 50 to 90 s of overlapping faults. Its data is on a tmpfs. The machine's load
was 60 to 150 on 32 cores, so no latency here is a measurement.

- **Clients:** raw gRPC producers, 40% of whose streams are sessions. Some send each message through all siblings at once, and some race
  different contents under one number. Each node has a subscriber, and four more keep moving. Some runs add the Python client and the command line.
- **Faults:** kills, SIGTERM, pauses, one-way and two-way cuts, slow links, hanging and slow syncs, a kill during a hanging sync followed by a slow
  catch-up, empty and old disks, consumers that pause until the disks are full, absent and abandoned nodes, and up to two liars with random behaviors.
- **Epochs:** a change of the limits every few seconds. Some split the approvals, and start another attempt.
- **Members:** some runs instead add, promote, remove and seal nodes, one step after another.
- **Upgrade:** 5fc7d67 runs under the same load and faults, and is killed. One node may start late, or return from its backup of the release.

| Promise | Check |
|---|---|
| P1, P5 | Every subscriber has whatever any client got a receipt for or read |
| P2, P3 | One content per ID, and no repeat across cursors, nodes and restarts. A range of cursors has the same messages everywhere |
| P4, S8 | A message follows `after`, `requires`, and all that its sender's subscriber had read before it was published, also before a crash |
| P6 | One content and one ID per number. A message that was refused in every attempt, or with `SEQUENCE_CONFLICT`, is never delivered |
| O8 | No refusal and no `GetProducer` names a next number that had a receipt before the request |
| P7 | No data directory exceeds its budget |
| A ready node is current | It has what `f+1` peers had 6.5 s earlier |
| Certificates | A sample verifies offline with `--history` |
| Progress | No node exits. After each round all become ready, and in the end every producer finishes |

The checker detected 24 of 26 corruptions of a record. The other two change nothing any more: one needs a conflict count, and one
refuses a single attempt of a message that has others. The checks of P6 and O8 have no such test.

## Runs

| Build | Runs | With an upgrade; liars; changes of members; `send_before_sync` | Faults | Epochs | Messages | Deliveries |
|---|---|---|---|---|---|---|
| dab7287 | 14 | 5; 3; 0; 0 | 259 | 212 | 261,085 | 2,064,178 |
| 3cfedf2 | 28 | 4; 7; 0; 0 | 551 | 322 | 515,901 | 4,505,504 |
| 0db5919a | 13 | 2; 2; 0; 13 | 345 | 86 | 215,312 | 1,539,366 |
| Joining and leaving, before they landed (debug) | 18 | 4; 0; 16; 2 | 415 | 157 | 302,872 | 2,545,978 |
| 36490092 (debug) | 8 | 1; 0; 5; 2 | 154 | 81 | 124,634 | 921,288 |

- **No run had a lost message, a second content or ID under one number, a false receipt or a wrong order.**
- `tests/promises` passed with seed 101, and the simulator with seeds 700,000 to 701,114, both on dab7287.
- Of the 113 scripts that reproduce earlier bugs, 112 pass on dab7287. `conflicts_depend_on_collation` needs two contents under one
  number, which tokens rule out. Three first failed because of the ports that they were given.
- `scenarios/producer-failover.toml` passed on dab7287, and across 33 epochs with `tests/epochs/run_scenario.py` on 3cfedf2. Its receipts' p99 was 18 s
  and 89 s. The nodes were starved of CPU, and faults overlapped recoveries; a quiet machine has not confirmed that explanation.
- One run ended with an [unsettled chain](../../docs/design/recovery.md#unsettled-chains) beside a liar, as documented.

These single cases passed: over 150 epochs with an absent node, a disk loss and a restart of all; batches of 16 MiB while a node of the earlier
epoch is paused or absent; `max_producers` and `name_quotas` below their use; the release's client after two epochs; a backlog above the budget
across the upgrade or a disk loss; and four siblings that all create names, at round trips of 240 ms (median 1 s, at most 2.2 s).

## Finds

Numbers 7 to 9 were found before joining and leaving landed. The last rechecks used 36490092.

| | Trigger | Effect | Recheck |
|---|---|---|---|
| 1 | A retry after `max_payload_bytes` has fallen below its delivered message | Refused as too large, with the advice to split it, instead of its receipt | Fixed |
| 2 | `max_payload_bytes` rises while `publish --lines` runs | The command keeps the old limit | Fixed |
| 3 | A second stream waits for an undelivered original, which a handover drops | That stream never gets a response | Fixed |
| 4 | A node misses an epoch, and its backlog exceeds its budget | It shows nothing before it has covered the newest tips (M5, M6), so its consumers free nothing. Its peers hold all for it, and publishing stops for good | Fixed |
| 5 | An epoch ends while the disks are full, with pending batches that a peer has no space for | Those nodes cannot enter the next. If the holder then recovers, it needs their acks (M10), and all wait for good | The deadlock is gone in 9 of 9 runs, and `--remove` works in 3 of 3. Another change still waited for space in 3 of 5; abandoning the holder ended that |
| 6 | A receipt has a certificate of a new epoch, and a sibling lags | The client asks that sibling for the history, and reports an unknown outcome | Its fix was not rechecked |
| 7 | A new voter's batch enters a segment that the count of held data has already scanned | Most nodes panic at once | No panic in 5 runs, against 3 of 10 before |
| 8 | A cursor names a member that a lagging or recovering node does not know yet | A final `INVALID_ARGUMENT` for a valid cursor | Fixed |
| 9 | A learner falls behind what its peers retain, and is promoted meanwhile | It needs `--rejoin`, and fills the peers' disks until then | Not rechecked |
| 10 | After members have joined, a node starts with an empty disk and the `committee.toml` of epoch 0 | It rejects a message of each peer as malformed, reconnects without end, and learns no epoch. The peers fill up | Open on 36490092. With the file from `committee fetch`, it learns the epoch and begins its recovery |

Finds 4 and 5 have one cause, which a change of the rules should be checked for: a step that needs disk space, while only its result can free any.
They appeared only with budgets that the run exceeded. `GetStatus.delivered` now falls after a crash, by what the node had shown from memory, as P3 allows.

Find 10 occurred in 2 of 5 runs with changes of members, and recurred when the nodes were restarted. Three short sequences of such changes did not cause it.
The likely cause, from reading the code: `Statements::verify` limited the announcements of an S2 reply by the size of the committee that the receiver knows. Such a reply now leads to a request for the history; that change has no test, and the failing run was not repeated.

## Not tried

- A real power loss. A kill during a hanging sync loses the records that were still in memory, but none that were written.
- Datagrams and packet loss, since the peers' links were TCP proxies; more than 8 nodes; peak load; clock jumps.
- Changes of members beside a liar or a fork, with cuts between single peers, or with `--absent`.
- An upgrade that stays unfinished: two runs raced contents across it, and neither reached that state.
- The Rust client's sessions were used only by the testbed's scenario, and the Python client only up to 3cfedf2.
