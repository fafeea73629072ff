# Retiring keys

The rules are M8 and M14 in `docs/design/rules.md`. They replace the designed ones in [membership](membership.md), which need M7's endorsements of every old certificate.

## Problem

A seal ends a removed node's own chain. Its key kept its power in the epochs in which it had voted, because every statement is checked against the epoch that it names.
Reading the code showed five uses, each through one lying member:

| With | An attacker could |
|---|---|
| `q` keys of one epoch | Make any node store a certificate for the next height of any chain. It needs no signed header, so this stopped the chain, and halted its own node (S2). |
| Those and a sender's key | Deliver different batches to different nodes, or a false history to an empty disk. |
| The same | Forge the reports of an opening, which drops acked batches (B4). |
| `q` keys | Forge a certificate for an auditor. |
| **One** removed key | Sign evidence or an announcement about a former sibling's chain, and so stop it for good. The manual said that a seal ended this. |

`m8_removed_key_stops_its_sibling_only_until_the_retirement` shows the last one, with and without a retirement.

## Options

None has a cost in steady state. Only the last was built.

| Option | Why not |
|---|---|
| As designed: each node retires by itself, after an hour at most | It needs M7's endorsements at every change, with their own recovery rule. A hidden certificate can still strand a node that missed the hour, and an empty disk replays old epochs only on an operator's command. |
| A chain's epoch never falls, also for certificates | It is free, but protects neither an idle chain nor an empty disk. |
| Show a retired batch only below a current certificate | A backlog above the disk budget would never be shown, and so never released. |
| Distrust an epoch as soon as `f+1` voters are removed | The entry into the next epoch needs its certificates at that moment. A certificate that one node has used could never get `f+1` endorsements. |
| Drop a removed key's statements at the succession | An announcement overwrites the previous one. A node that drops it forgets a promise, and may vote below a valid opening. |
| Refuse those statements without asking the voters | A node that had recorded one signs acks that nobody can cover (M6). With one silent liar of four, the next epoch never starts. |
| **The firms decide it, and every voter first says that it is ready** | |

## Why it works

- **Every genuine batch can be endorsed.** A node that has entered an epoch covers each earlier certificate, or has evidence (M6). So without evidence, and without an acked
  batch of an earlier epoch, it has delivered them all. At least `f+1` honest voters are ready, and the change keeps the voters. Later voters cover their deliveries.
- **No forged batch can.** One of `f+1` endorsers is honest. A header's digest covers its ancestors but not its descendants, so a certificate counts only up to the endorsed header.
  That is the first one that ends a range, because a node with a shard has no other.
- **No voter is isolated.** It refuses removed keys from the approval on, and is ready only without their statements. So only an absent voter or a lost disk can hold one. That node halts.
- **An opening is dropped with its announcement.** Otherwise it would truncate a branch without superseding it, and the node could vote twice at that height.

## Auditors

No offline check can tell a genuine certificate from one that leaked keys have forged, unless the history commits to every batch, which takes about 100 kB a second.
So the choice is only when to stop believing. After every retirement would void all stored certificates for one leaked key, although `f` removed and `f` lying keys are no quorum.
At `f+1` removals alone would do the same when firms merely leave. An epoch is therefore stale only once both hold, and `committee diff` shows that before the firms approve.

With up to `f` removed keys, `f` liars and an honest ack of a batch that a handover has dropped, an auditor can still be shown that batch as certified. Nodes do not have this gap.

## Checked

`cargo run --release -p rivenhall-membership-model -- retirement` has one chain with two branches, a hidden certificate, a removed key's statement and a leak of all old keys.

| Search | Voters | States | Result |
|---|---|---|---|
| Exhaustive: a liar; a liar and an absent voter; a disk loss | 4 | 20,044; 61,559; 1,457,402 | No violation |
| Exhaustive: a liar and an absent voter | 5 | 625,510 | No violation |
| Exhaustive: two liars | 7 | 2,399,985 | No violation |
| Random: two liars and two absent voters; a liar and a disk loss | 7 | 200,000 runs each | No violation |
| 8 removals of a clause | 4 | | Each fails |

A wrong guess: readiness in spite of evidence was expected to fail with a liar alone. It fails only with an absent voter, because otherwise the certificate's own signers suffice to endorse.

The model assumes M6's cover and one set of voters. Ranges and auditors have only directed tests. Of 350 simulator seeds that change members, 46 retired epochs and 6 needed
endorsements; none failed. The simulator forges nothing with old keys.

`mutate.py` has 26 mutants of these rules. One survived at first, because only a learner's endorsement needs that clause; its test now has one.

## Openings

The first model had no openings, and two bugs followed: [one liar could block every entry](../bugs/retired_opening_blocks_entry.md), and
[a node that is not asked kept an opening](../bugs/retired_opening_blocks_voter.md) that its peers ignore.

| Option for such a node | Why not |
|---|---|
| Halt, as for a removed key's statement | An honest crash suffices to get there, and the remedy costs a disk. |
| Start a recovery by itself | It is safe, but a process that has signed cannot start one, and it ends every abandonment. |
| Peers ack the opening if it drops nothing of theirs | An acked opening covers every lower incarnation. A forged one would then hide a certified batch from the next opening. |
| Drop it, and keep reporting the chain | The opening may be certified with this node's vote. With one liar and one absent voter of four, the model finds a fork. |
| **Drop it, and report that chain again only after the next entry or recovery** | |

Nobody can cover an unreported chain, not even the node itself. So its entry needs `q` peers, or `f+1` of a later epoch, which is what a recovery would have covered.
The flag and its record already existed, for the first release's unfinished recoveries.

A pending batch does not record the epoch of its reports. No honest node has ever signed an opening with reports of another epoch than its header's, so those are now
malformed, and no stored field is needed. That also removed two clauses: a removed key can sign only in an earlier epoch, and an opening of the current one no longer keeps a voter from being ready.

`cargo run --release -p rivenhall-membership-model -- openings` has one chain with a faulty writer. It withholds a genuine opening of the earlier epoch, or forges one after the
leak, and may then sign a current one on any parent. The model includes the final acks and the entry.

| Search | Voters | States | Result |
|---|---|---|---|
| Exhaustive, genuine: a liar; an absent voter; a liar and a learner | 4 | 20,478; 395,477; 760,052 | No violation |
| Exhaustive, forged: a liar | 4 | 210,667 | No violation |
| Exhaustive, safety only: a liar and an absent voter, genuine; forged | 4 | 96,155; 730,628 | No violation |
| Random: a liar, an absent voter and a learner, genuine and forged; safety only with two liars and two absent voters | 7 | 200,000 runs each | No violation |
| 9 removals of a clause | 4 | | Each fails |

`OpeningAfterApproval` is the first bug, and `NoDrop` the second. The model found no third. It has no disk loss and no evidence, and every node starts in the deciding epoch;
directed tests cover a recovery, a forked chain and a node that is two epochs behind.

## Cost

8 nodes in 4 emulated regions, release binaries on 4 cores of a machine at a load average of 70 to 120, so the figures are noisy. A node lost its disk with about 180 MB to replay,
and was current after 2.2 and 3.7 s without a retirement, and 3.5 s with one. The three other runs ended before it was current. Two changes in a phase raised its worst latency from
212 to 304 ms and from 291 to 414 ms in the two quietest runs.

A review found that a liar could replay genuine certificates to cause `n` look-ups each, and so displace the endorsements that a node was waiting for. A peer's slot now stays taken for 500 ms.

## Limits

- A node that does not know of the retirement trusts the old keys, even for a forged succession. Only a newer committee file prevents that.
- A liar with a removed key can block each attempt, by giving one voter a statement just before the approval. The firms must remove that liar.
- An opening of an earlier epoch that is uncertified at the approval keeps its holders from being ready, until the firms approve another change.
- A retired range needs `f+1` holders to endorse it, and only `k` to rebuild it.

## The archive of a replaced node

Its objects are under its ID, and have MACs from its signing key. So a firm with one node lost access to its history with each new key. Giving the successor the old key
fails for a lost key, and trusts a leaked one. `archive.predecessor` instead treats those indexes like the ones of 7fc9b6a, which have no MAC: an adoption accepts them, subscriptions
verify their certificates, and they get new MACs in the background. Those certificates need no endorsements, because the voters may have deleted the batches; the adoption is the operator's word.

## A seal raced with the closing batch

A script that proposed the seal right after the removal once waited forever. A sibling closes a removed chain about 500 ms later, and a seal below that batch stays undecided; that
is the likely cause, but the run kept no state. `propose --seal` now waits for that batch.
