# Independent checks of keys, private messages and look-ups

[Sending before the sync](../decisions/sending-before-sync.md), the retirement of keys, observers, [private messages](../decisions/private-messages.md) and the look-ups
landed within about an hour. A model that wrote none of them ran their release builds on real processes, going by the manual.
The machine's load was 65 to 180 on 32 cores, and the data was on a tmpfs, so no latency here is a measurement.

**No run lost a message, gave two readers different plaintexts, or had a false receipt or a wrong order.** Eight finds are listed below.

## Fault runs

The clients, faults and checks are those of the [earlier campaign](checks-of-tokens-and-epochs.md#method), with 4 to 9 nodes and these additions:

- Nodes join, leave and are sealed, and the firms retire keys, also beside a liar. The liar itself is added, promoted and removed, and keeps running.
- `GetMessage` by ID or number must return what a subscriber has read. It may not deny a message that the node has delivered and retains.
- The cursor of `FindCursor` for a time may cover no message that was created after it. These two checks were not tested with corrupted records.
- In the last runs, a power loss: a node's syncs hang, its files are copied, it runs for up to 2 s more, and it restarts on the copy.

| Build | Runs | With changes of members; liars; both; an upgrade | Faults | Epochs | Seals | Messages | Deliveries |
|---|---|---|---|---|---|---|---|
| 40cba792, with B12 and the repairs for congested nodes before they landed | 18 | 13; 6; 5; 1 | 425 | 147 | 29 | 309,442 | 2,395,265 |
| c6bae398, without them | 18 | 12; 7; 6; 2 | 363 | 148 | 30 | 372,857 | 2,886,131 |
| d7377391, with them | 13 | 9; 5; 5; 2 | 291, with 43 power losses | 105 | 24 | 213,943 | 1,820,750 |

Six runs on the first two builds did not finish their plan of changes, so their check for missing messages did not run. Five were mistakes of the script,
such as a removal that leaves three voters. In the sixth, a retirement waited for the chain of an equivocating voter, as [documented](../../docs/operations/membership.md#retiring-keys).
One of them also got `NOT_FOUND`, "or has deleted it", for a message of an expired unnamed producer. The check now accepts that text for a deleted message; that run was not checked again.

### Power losses in the testbed

49 random scenarios had 8 nodes in four regions. Every few seconds, from one to nearly all honest nodes lost power after slow syncs, sometimes twice in a row.
35 had changes of members, each submitted just before a power loss, and 29 had one or two liars. 44 passed. The others all had liars:

| Runs | Failure | Follow-up |
|---|---|---|
| 1 | The firm of a removed, equivocating node stayed stopped, because the schedule ended before the seal | With the seal, it passed |
| 1 | The testbed's call to submit a change timed out while there was no quorum, which ends a run | None |
| 3 | A change did not take effect within the testbed's 30 s, at a load above 100 | See below |

Those three had two liars, and further power losses every few seconds. One of them failed again in two of three repeats, at a load of 130.
With the faults cut off after the change, it took effect in 12 of 12 runs; one more run ended on a call's timeout. At a load of 80, all three passed unchanged on both of the later builds.
So the likely cause is that the starved nodes were never all current between two power losses. That is an inference: no stuck node was examined after its faults had ended.

### Single cases that passed

- Each kind of change was submitted once while the syncs of two to five other nodes hung, which then lost power: 15 of 15 took effect within 2 s of the restart.
- A voter and an observer missed two seals and a retirement, and returned. So did a backup from before them. A learner joined afterwards, and three archives had equal digests.
- A second copy of a node ran with its key through the removal, seal and retirement, beside crashes, four times. It got no receipt and caused no fork, so only the liars tested forks.

## Private messages

| Question | What was tried | Result |
|---|---|---|
| Can readers disagree? | 29 envelopes from a second implementation: a bad wrap for each reader, old, forged, repeated and unsorted keys, another message key, and bad epochs. One flipped bit in each byte, and each truncation. Live and later readers | No, except through find 2 |
| Can a ciphertext be reused? | Another firm, producer, number or subject | Rejected by all readers |
| Can an envelope name an epoch too early? | 2,467 messages during 20 changes, with pauses and crashes | Refused, or decrypted everywhere |
| Does a disclosure verify otherwise? | Another message's key or envelope, no key, other headers, another plaintext | Refused |
| Does a retry get the original receipt? | Two competing publishers per name, killed 966 times, beside rotations, epochs, crashes and lost disks: 12,050 numbers | One receipt each, and no conflict; but see find 3 |
| Is a conflict reported? | Another payload, readers or header; public against private | Yes. Without the original's key, the outcome is unknown |
| Do the keys survive? | Retention, then an empty disk at each node in turn, with no `encryption.toml` left | Yes |
| Do nodes hold a plaintext or private key? | A search of their files | No |

Linking equal plaintexts, and reusing a key after a restart or fork, were checked only by reading: each session key comes from the operating system, and each message has a random nonce.

## Finds

| | Trigger | Effect | Recheck |
|---|---|---|---|
| 1 | `certificate verify` with a current committee file and an older `--history` | The history replaced the file's, so a certificate of retired keys verified. Whoever has those keys could supply both | Fixed in c6bae398 |
| 2 | A firm uses one governance key in two clusters | Its encryption key of one verified in the other. A lying sender lists it, and that firm gets `missing_key` while the others decrypt | Fixed in d7377391: all reject |
| 3 | A private message is retried after its reader has left, or while that reader's key is revoked | A refusal, although it was certified | Fixed in d7377391 |
| 4 | A sender starts a session for each message | With 15 readers, each message cost every other firm's subscriber 0.7 ms of CPU, and each reader 2.5 ms | Other firms now pay nothing. The readers' cost [remains](../../docs/usage/privacy.md) |
| 5 | `subscribe --since`, or a look-up of a missing message, at an observer | `UNAVAILABLE`, and `/readyz` never succeeded | Fixed in d7377391 |
| 6 | A new firm's approval is submitted first | `--partial` dropped it, and advised `--partial` | Fixed in d7377391 |
| 7 | `--exec " "`, as from two unset variables | Every line was committed and dropped | Fixed in d7377391 |
| 8 | `committee check` of a fetched file | It showed neither the epoch nor the retirement | Fixed in d7377391 |

Finds 1 and 3 repeat earlier patterns: an untrusted input overrode a trusted one, and a retry was validated against today's committee before its original was looked up.

Two observations are open. After an upgrade, `--since 2s` returned all messages from before it, although the upgrade was over 5 s old; it hid nothing.
And by the specification, a sender can disclose a message that its readers have rejected. The manual says so, but the output of `certificate verify` does not.

The runbook's procedures for onboarding, a leaked node key and a governance key worked otherwise, the last also in SoftHSM2. So did endorsements, over a dozen bad proposals and approvals, headers,
permissions of look-ups, `--since`, `--from latest`, `consumer commit`, and `--exec` with failing commands and random kills.

## Not tried

- Anything that landed after d7377391.
- A liar that has a removed key, withholds an opening across a retirement on purpose, or lies about encryption keys. The test liar's behaviors were drawn at random.
- Cuts between single peers during changes of members; datagrams and packet loss; more than 9 nodes under faults; peak load; clock jumps.
- A real power loss, a rolling upgrade between two builds, a node key in an HSM, and an archive in an object store.
