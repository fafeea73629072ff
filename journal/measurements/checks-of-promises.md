# Independent check of the promises of 0.2.0

A model that wrote none of the code listed what the brief and the manual promise. It recorded what clients sent to and received from release builds on real processes
while nodes failed under load, and checked that record. The machine's load was 30 to 200 on 32 cores and the data was on a tmpfs, so no time here is a measurement.

**No run lost a message, had two contents under one ID or number, a false receipt, a wrong order or a wrong plaintext.** The runs found an error in the runbook, which is fixed, and
two cases in which a client reports a final error instead of retrying: [a subscription](../bugs/added_sender_ends_subscription.md) and [a private message](../bugs/epoch_change_refuses_private_message.md).
They missed a [wrong answer](../bugs/added_chain_lowers_firm_expiry.md) that the simulator led to meanwhile: no test liar reuses the name of an expired producer.

## Promises

| Promise | Check |
|---|---|
| P1, P5: what has a receipt, or one node shows, all show | Every subscriber ends with whatever any client got a receipt for or read, including liars' messages |
| P2: one content per ID | IDs, fingerprints and payloads agree across receipts, subscribers, look-ups and certificates |
| P3: at most once | No repeat across cursors, nodes, restarts and lost disks. A range of cursors has the same messages everywhere |
| P4: causal order | A message follows `after`, `requires`, its producer's previous number, and all that its node's subscriber had read before it was created |
| P6: one content per number, through takeovers | Siblings race equal and different contents under one number. Each number has one ID and one content, and a retry gets the original receipt |
| A refused message is never delivered | Content that was refused in every attempt appears nowhere. No next number is one that already had a receipt |
| P7: bounded disk; an error, never a gap | No data directory exceeds its budget. A declared consumer never gets `OUT_OF_RANGE`, and a confirmed commit survives a restart |
| A ready node is current | It has what `f+1` peers had 6.5 s earlier |
| Only a liar is accused | No status names an honest node as equivocating or faulty |
| Joining, observers, removal, seals and retirement keep all of the above | The same checks across those changes. A sample of certificates verifies offline with the history |
| Private messages | Each listed firm gets the sender's plaintext and list of readers, and any other gets `not_reader`. Two competing publishers get one receipt and no conflict, while keys rotate |
| Look-ups and `--since` | `GetMessage` returns what subscribers have read, and denies nothing that the node retains. `FindCursor` hides no later message |
| `--exec` commits only what was processed | The command fails at random, and `subscribe` is killed. The successful commands have every message, in order and in whole lines |
| The upgrade from 5fc7d67 keeps the data | The same checks across an upgrade under load and faults, with late nodes and backups of the release |
| Faults cost only time | No honest node exits. After the faults, all become ready, another change takes effect, every producer finishes, and each voter of an honest firm publishes |
| The runbook works as written | [Below](#directed-runs) |

The checker was given a record with one planted violation at a time, and detected all 37. Two earlier ones no longer violated anything, so one was rewritten and one deleted.
The checks of progress and of accusations have no planted violation.

## Random runs

The clients and faults are those of the [earlier campaigns](checks-of-keys-and-privacy.md#fault-runs): 4 to 10 nodes with up to 3 liars, about 70 s of overlapping faults, and 100 to 500 messages a second.
New are the private messages and `--exec` within the same record, power losses of many nodes at once, `--bootstrap`, `memory_limit`, and a retirement every few seconds beside crashes and lying openings.

| Build | Runs | With changes of members; liars; an upgrade; private messages | Faults | Of those: power losses; lost or old disks | Epochs; seals; retirements | Messages | Deliveries |
|---|---|---|---|---|---|---|---|
| de926719 | 19 | 3; 6; 3; 7 | 499 | 75; 45 | 177; 10; 73 | 397,296 | 3,865,706 |
| aaae4054 | 9 | 2; 5; 1; 5 | 285 | 59; 19 | 114; 6; 44 | 178,139 | 1,769,533 |
| 9b12e291 | 26 | 9; 8; 4; 15 | 653 | 127; 65 | 233; 23; 61 | 539,085 | 5,378,828 |
| 36357255 | 7 | 2; 3; 1; 5 | 194 | 32; 20 | 53; 4; 13 | 123,156 | 1,260,497 |

On 9b12e291, that includes 21,508 look-ups, 40,608 decryptions, 32,512 lines through `--exec`, and three runs with an observer. One run each on de926719 and 9b12e291 had real packet loss and blocked datagrams instead of proxies.
55 further retirements were not decided within 8 s, while the faults continued. The script then started another attempt.

These runs did not pass as they were:

| Runs | Result | Cause |
|---|---|---|
| 1, 9b12e291 | A Python subscriber got a final error when its node was cut off | **The product:** [`added_sender_ends_subscription`](../bugs/added_sender_ends_subscription.md) |
| 1, 36357255 | A private message was refused during a change | **The product:** [`epoch_change_refuses_private_message`](../bugs/epoch_change_refuses_private_message.md) |
| 1, 36357255 | Two producers never finished | The script had removed both nodes of their firm. Checked afterwards, no subscriber lacked a message |
| 1, de926719 | A recovered node never became ready, so the check for missing messages did not run | An [unsettled chain](../../docs/design/recovery.md#unsettled-chains) of a liar, as documented. Later runs would have run `settle`, but none needed it |
| 1, 9b12e291 | A learner exited at its start, so the plan of changes did not finish | The script gave it the committee file of the previous epoch, and the error said so. The corrected script passed with that seed |
| 1, 9b12e291 | Two receipts seemed to take nearly 8 s beside a sibling's fault | The checker timed later retries. The first receipts took 0.6 and 0.8 s |
| 1, de926719; not in the table | The cluster never became ready | A liar had forked its sibling's chain at the start, as documented. That became a directed run |
| 3, aaae4054; not in the table | The nodes refused to start | The script's `memory_limit` was below the minimum, which the error named |

### Power losses in the testbed

A power loss above keeps the first write whose sync hangs. The testbed discards everything that is unsynced, which is what [sending before the sync](../decisions/sending-before-sync.md) must survive.
Each random scenario had 8 nodes, a lying sibling, and power losses after slow syncs. Meanwhile a learner joined, and the liar was removed, sealed and retired.

All 10 passed on 9b12e291, with 90 power losses of up to six nodes, and 178,800 messages. So did 4 of 4 on 36357255, and 10 of 12 on de926719. The other two ended when the testbed's call to node 0, which had no fault, took 3 s during a seal.
The likely cause is the testbed, which starts processes with a blocking call in the task that waits for that response. In both runs, node 0 logged no reconnection of the restarted nodes for the last 4 to 7 s, and the nodes were starved of CPU.
One of the two was repeated, and passed. In 18 later runs, a separate process polled node 0's status, which never took over 1.9 s. No failure occurred then, so this is an inference.

## Directed runs

| Question | Method | Earlier builds | 9b12e291 |
|---|---|---|---|
| Does a retirement strand an opening? | The opening of a crash, an empty disk or a takeover reaches 0 to 2 peers. The firms change the limits and retire, with or without `--absent` | de926719: 7 of 43 failed, all as [`retired_opening_blocks_voter`](../bugs/retired_opening_blocks_voter.md), one with a handover. aaae4054: 18 of 18 passed | 9 of 9. The 7 failing schedules pass on aaae4054 or here |
| Can the firms replace a liar that attacks its sibling? | Forked handovers, repeated takeovers or withheld openings; then a successor, removals, seals and a retirement beside crashes | de926719: 6 of 6 | 4 of 4 |
| Does a withheld token move (O5)? | A liar keeps regaining a producer, whose client retries at three siblings in turn | de926719: 14 of 14, after 1 to 82 s | 6 of 6, after 1 to 33 s |
| Are outlines restored? | Five of six peers in turn get flipped, truncated or deleted files, or lose their archive, and crash meanwhile. The seventh node then needs their snapshot | de926719: 2 of 3; the third had both of that build's copies damaged. aaae4054: 6 of 6 | 4 of 4 |
| Is a lost `base` downloaded? | The same, with both of its copies deleted | | 3 of 3 |
| Does a recovery end beside a partly abandoned node? | One to three of seven nodes abandon a dead or lying one, and another loses its disk | | 4 of 4, with every unread message |
| Can the firms remove a node that has filled the disks? | Also after another change, and beside crashes | aaae4054: 6 of 6 | 3 of 3 |
| Do liars' undeliverable batches stop others? | Five liars of 16 publish in turn and then invent dependencies, with budgets of 64 MiB | de926719: passed | Passed |
| Is the Java client exactly once? | Two publishers of one producer and three subscribers are killed about 70 times, beside crashes, pauses, lost disks and private messages | The jar of a46d6fb8: 21,330 numbers | That of 2fb8059c: 25,225 numbers |
| Does `tests/released/upgrade_under_load.py` pass? | Three new seeds | | 3 of 3 |
| Does the runbook work? | All 29 shell blocks, unchanged, in one cluster of five to six firms that keep publishing. `systemctl` is a shell function | de926719: one block failed | 29 of 29, and every ledger is complete. The same on 36357255 |

**The runbook's error.** After any change of the committee, `evidence verify` failed with a firm's original `committee.toml`, which the manual allows it to keep. The runbook's own test had a committee in epoch 0.
7749f27b fetches the file first.

Observations:

- The timer for a withheld token ends at 40 s, but each sibling counts only while it has a request. So a client that rotates among three waited twice that.
- In 3 of the 70 schedules with openings, an honest node's uncertified opening blocked the retirement until another change, as [documented](../../docs/operations/membership.md#retiring-keys).
- Two of the 15 nodes that lost their `base` had no new one and no warning 40 s later, in an idle cluster. The one that was checked again had it after further traffic. The cause is unknown, and each run's recovery finished.
- The run with five liars does not test the bound on earned shares (20f7129e): the build before it passed too. The later liars left only one or two batches undelivered.

## Not covered

- Anything that landed after 36357255, including the fix for an added chain's expiry time.
- A liar that has a removed key, reuses an expired producer, withholds an opening across an epoch, or lies about encryption keys or envelopes. The last had [an earlier check](checks-of-keys-and-privacy.md#private-messages).
- HSMs, permissions, authority rotation, the ledger example, the dashboard, the Helm chart, systemd and archives in an object store.
- The bound on memory, overload, clock jumps, a full file system, cuts between single peers during changes of members, and upgrades from releases before 5fc7d67.
- More than 16 nodes, peak load, separate machines and a real power loss.
