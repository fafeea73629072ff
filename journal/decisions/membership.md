# Membership changes

**State: the product changes limits, and nodes join, leave and are sealed.** `docs/design/rules.md` has those rules. M7 to M10 and M14 there differ from
the design below. [The seal](#seals-without-endorsements), [the reports across epochs](#reports-across-epochs) and [retirement](retirement.md) have their own models, as built.

## Problem

The only way to add a firm or replace a leaked key was a new, empty committee. There a retried order was certified again, old orders
could not be cancelled, and every cursor was invalid.

## Decision

Firms approve the next committee offline. Its nodes then take over as after a lost disk (S4): each covers `q` final acks and keeps
its tips. There is no agreed cut, and no batch is signed again. Only a removed chain needs an agreed end, which a second change
supplies.

Publishers should see one to three more network delays: an estimated 150 to 450 ms at 64 nodes in 8 regions. Liars can add fetch
timeouts.

## Rules

An *epoch* is one committee's lifetime. `n`, `f` and `q` count its *voters*. At most `f` voters are faulty, or belong to faulty
firms, until the epoch is retired (M8) and its removed chains are sealed (M9).

**M1.** Node IDs index an append-only table. IDs, keys and firm names are never reused, so a new key is a new node. Vectors keep
removed nodes, and a missing entry is 0. Cursors, data directories, archives and handshakes are bound to the *genesis digest*, so
they stay valid. A statement is checked against the committee and limits of the epoch that it names. A chain's epoch never falls.

**M2.** A *proposal* names the current digest, an *attempt*, the next committee and any seals. A firm approves one per attempt,
durably, with an offline *governance key*. A proposal needs firms with `q` voters, and every firm that gains a node. Node keys
approve only the introduction of governance keys. A firm that loses its record of approvals skips the pending attempt.

**M3.** A voter durably *accepts* an approved proposal once `q` of the next voters are current, and says so in its acks. `q` such
acks of one attempt that satisfy B8 are the *succession*, which all nodes keep and forward.

**M4.** After a split vote, firms with `f+1` voters announce a higher attempt. A node that has recorded it accepts no lower one,
and an earlier acceptance is only a report (S3). The new proposal carries `q` acks that name the attempt and satisfy B8. It
repeats their highest acceptance, if any, which its approvals prove.

**M5.** With the succession, a voter durably signs a *final ack*. It then neither votes nor reports in that epoch, not even for
its own confirmations (B9). It still sends and delivers. A removed node stops being a holder (G1) at once, and serves fetches
until it has `q` acks of the next epoch.

**M6.** A node *enters* the next epoch once it covers, as in S4, `q` final acks that satisfy B8, or acks of `f+1` voters of one
later epoch. That includes their deliveries, announcements and evidence. Its acks then vote for its tips, except on removed
chains. An absent node enters each missed epoch in turn. Entering counts as a recovery for O7: the node neither reports nor votes
on a chain, unless all those acks report their tips there and it has covered them without evidence.

**M7.** A certificate from before a node's own epoch delivers nothing. The node stores that batch, awaits its dependencies, and
durably *endorses* its digest, for the newest epoch whose M6 acks it has, covered or not. On request it endorses what it has
delivered. `q` voters' endorsements are a certificate of that epoch. During catch-up, older certificates count below the height of
a current one.

**M8.** A node durably *retires* the earlier epochs once it has delivered what every member reports in a later ack, or has been
current for an hour. It then ignores their certificates, and acks another of their headers only for a cover or as a newer header's
ancestor. It signs a *retirement*: each removed chain's highest endorsed or delivered batch.

**M9.** A *seal* ends a removed chain at a batch that covers `q` retirements of the current epoch. It also needs final acks of the
chain's last epoch that satisfy B8, where evidence counts as the final ack of the accused. One of these must hold:

1. `q` of them report tips that are on the seal's branch, or conflict with a certified batch of it.
2. The end is certified, and covers the deliveries in the final acks of all voters but one. An ack that lists the chain as
   unsettled counts as missing. The proposal may name further voters as *absent*, which then count towards `f`.

A firm approves a seal only if its node stores that branch. The seal certifies it, and nothing beyond is endorsed or delivered. A
node that has delivered more halts, and needs an empty disk. No ack from a final one on is eligible (B10) for a removed chain.

**M10.** A recovering node delivers nothing until `q` acks of one epoch, none of them final, name its incarnation. That is then
its epoch. It adopts their highest attempt and acceptance. It endorses no certificate of an earlier epoch, and signs no retirement
in this one.

**M11.** A *learner* is a member that neither votes nor publishes; a regulator's observer stays one. A new member recovers from an
empty disk. G5 treats it as having released what was stable at its admission, so the snapshot supplies its producers. A node outside
the genesis committee starts settled (S7) if `q` voters of one epoch answer S2 with no statement of its own. Only a node that has
not signed its final ack and is not recovering gives such an answer.

**O10.** A new voter gets its own namespace. A sibling takes over a leaving node before its removal. The seal names an *heir*, a
sibling that owns whatever that chain owns or later receives. It does so only for a batch of the seal's epoch or a later one that
depends on the sealed end. This replaces M12, which kept fingerprints across epochs.

**M13.** A range is coded for the voters of its last header's epoch. A removed holder counts as a lost disk (G2), and firms refuse
a proposal that exceeds that tolerance while shards exist.

**M14.** Clients and auditors verify successions from a pinned digest, and reject batches beyond a seal. Once over `f` of an
epoch's voters are removed, its certificates are *stale*: an auditor asks for endorsements, and a node replays it only on its
operator's command.

## Why it is safe

**One successor.** Two quorums of firms share an honest one, so an attempt has one approved proposal. A succession and a later
attempt's acks share an honest node, which accepted first.

**No fork (P2).** A certificate and `q` final acks share an honest node, which voted first. So every honest new voter has that
batch on its branch, or has evidence and casts no vote. Endorsements only repeat a certificate. With a lost disk, B8 and M10
preserve this: once `q` final acks exist, no recovery that starts afterwards completes in that epoch.

**No loss (P1).** A confirmation shares an honest node with the final acks, so every new member delivers that batch before it
signs. On a removed chain, the first new quorum to endorse or report a batch shares an honest node with the retirements. That node
held the batch before retiring, so the seal covers it. The hour in M8 affects only who must halt.

**Once, in causal order (P3, P4).** Chains, sequences and dependencies continue unchanged.

**Hidden certificates.** One that a member used before entering is endorsed everywhere. After retirement, one is ignored like a
forgery with leaked keys.

## Why it ends

Traffic continues during a split vote, and the honest firms can complete a later attempt. The honest final acks can be covered, as
in S4. When removed nodes stop, `f+1` honest nodes have entered, and their acks admit the rest. Within the hour, no node retires
before it has delivered what the others report, so their deliveries get `q` endorsements. Liars, absent and recovering nodes must
together number at most `f`.

## Where the rules meet the other designs

These rules, B10 with S7 (showing a batch at `f+2` reports) and O1 to O10 (one owner per producer) were designed separately. Their
combinations were first only argued. Each now has a model.

### Seals and B10

M9 first required only the deliveries in `q` retirements. That covers a batch with `q` reports. A batch that is shown at `f+2` reports
may have two honest holders, and if both are cut off, the seal ends below it (`QuorumOfDeliveries`, with seven nodes).

| Option | Safe | A seal finishes |
|---|---|---|
| Deliveries of `q` voters | No | With `f` voters down |
| Acked tips of `q` voters (case 1) | Yes | With `f` down, unless the honest nodes are split between two branches |
| Deliveries of all voters but the accused | Yes | Never while a voter is down (`NoMissingVoter`) |
| Deliveries of all but the accused and one more (case 2) | Yes | With one down, on any fork |
| The same, with two missing | No (`TwoMissingVoters`) | |
| Case 2, with further voters named as absent | While liars, named and unsettled voters number at most `f+1` | With `f` down, on any fork |

M9 has both cases and the names. Case 1 is the condition of an opening (S5), with final acks as the reports: a certificate and `q`
reports share an honest node. It settles every removal of a crashed or retired node, and a fork whose second branch few nodes have acked,
such as that of an old disk. Case 2 is B10's own count: of `f+2` reporters, one is honest, settled and present. The accused is among
the `f` liars, so its absence is free.

No rule can do without the names. Take seven nodes, of which two do not answer, while the four others report the tips A, A, B and B
and no delivery. If one of those four lies, the two missing nodes may have shown A, or B. So somebody must decide that they count as
faulty. The proposal does, with the approval of `q` voters' firms. A subscriber can then lose a shown message only at a named node or
one that has lost its disk, because every other honest node reports its own deliveries.

The first idea was to remove the missing voter as well. That adds no safety: M9 already halts a node that has delivered beyond a seal.
It would cost a new key and a second seal. The second idea, tips in the retirements, works only for a chain without evidence, because
a node that enters with evidence covers no tip. Final acks already hold tips and deliveries, and their signers were the reporters.

### Handovers across epochs

A node that has used evidence to enter may lack a certified batch or handover of the old epoch. If it then votes, the new voters
certify a handover on the other branch (`EntryIsNoRecovery`, `EntrantVotes`). Two more clauses came from the model. A tip that is
not reported covers nothing, or the gap passes to the next entrant (`CoverUnreportedTips`). And an opening's reports must be of one epoch
(`MixedEpochReports`), although that may be an earlier one than its votes.

The first wording made every entry a recovery, so that no forked chain could be handed over after any epoch change. The model passes
with less: a node that covers `q` reported tips keeps reporting, even if it holds evidence.

A wrong guess: letting such a node report, but not vote, was expected to fail. It passes with two epochs, because the false
reporters and the voters would be two disjoint sets of `q-f` honest nodes. The clause stays, because a third epoch or a seal would rely on that report.

O10 needed two conditions. An heir that does not depend on the sealed end can miss a handover or a message there (`HeirSkipsEnd`), and
before the seal the chain can still grow (`HeirAtRemoval`).

### Joining and S7

A joiner adopts tips like any recovering node. If a liar has sent a batch, announced and fallen silent, that tip is never delivered
and the liar never replies, so the joiner never publishes (`NoExemption`).

The proposed exemption, for any node whose S2 reveals nothing, is unsafe. A node's acks may have reached only liars, so what S2 finds
is its announcement, which `q` voters recorded before it signed. A node of the genesis committee signs without one
(`GenesisNodeIsExempt`). A learner is not one of the `n`, so S2's `q-1` responses are too few (`FewerResponses`). And a node of
an ended epoch, or one that is recovering, may not know the announcement (`FinalNodeResponds`, `RecoveringNodeResponds`).

## Traps

- R1's extra second, C2 and the disk quota must not delay M6. A full cluster has to be able to remove its holder.
- S2 must ask the voters of the newest epoch.
- The archive's MAC secret derives from the signing key. A replacement must adopt the archive and verify its certificates.
- A liar can give a hidden certificate to a node that missed the hour. That node then confirms nothing more, and needs an empty
  disk.
- Acks grow with every ID ever issued, and `MAX_SIZE` bounds those.
- Every node must keep the final acks that it has seen until the epoch's removed chains are sealed (M9).
- The replacement of a firm's only node cannot publish under the old producers before the seal.

## What was checked

```sh
cargo run --release -p rivenhall-membership-model            # everything
cargo run --release -p rivenhall-membership-model -- seals/  # or any part of a check's name
```

A `mutation/` check removes one clause, and passes if it finds a violation. [The searches](../measurements/membership-searches.md) list every result and trace.

| Model | Scope | Exhaustive searches | Their states | Random searches of 200,000 runs | Mutations, all detected |
|---|---|---|---|---|---|
| `succession` | Two proposals, three attempts, a disk loss | 1 | 3.3 million | 3 | 9 |
| `transition` | Three epochs, a forked and an honest chain, a disk loss or leaked keys | 18 | 71.4 million | 8 | 26 |
| `seals` | A forked chain with two heights, down voters, a disk loss; 5 to 10 nodes | 8 | 3.0 million | 2 | 12 |
| `handovers` | Two epochs, a fork, a handover on every parent; up to all honest voters replaced | 6 | 10.1 million | 1 | 5 |
| `tokens` | Three chains, one token, six batches | 4 | 1.7 million | 0 | 3 |
| `joining` | Two epochs, disk losses of the joiner and of a peer | 4 | 1.2 million | 1 | 6 |

No search without a mutation found a violation.

**Abstractions.** Liars are a count per epoch, and sign whatever completes a quorum. The network may deliver any statement that was
ever signed, or never. Each step is atomic and durable, so a crash is a delay. Termination is checked in every state without a *fair*
step, in which the liars are silent. It is not checked where liars, late and recovering nodes exceed `f`, so the exhaustive scenarios with a liar and a
disk loss check only safety. States are compared by a 64-bit hash, after merging symmetric ones.

The six models are separate. `transition` assumes one successor and has M9 without the final acks; `seals` has those, but not the
retirements; `tokens` assumes a valid seal. Random searches miss rare schedules: at seven voters, 30,000 runs found 15 of the 26
mutations of `transition`.

**Only argued:** M13, M14, limits, M7's catch-up, windows, a second disk loss, a disk loss during a handover across epochs, a seal later
than the epoch after the removal, an heir that is removed itself, that no rule can do without the names, and the pause.

**What the first models changed.** An acceptance that a recovering node adopts from a lower attempt must be only a report (M4). As a vote,
it gave two successors. Requiring every header to depend on its epoch's seals prevented nothing, so that clause was removed. A model of
M12 passed (4.9 million states, 5 mutations), and was deleted with that rule.

## The types

Positions were `Vec<Height>` at about 280 sites. `is_within` and its relatives zipped two vectors, so they would have ignored an added chain.
`Position` counts a missing entry as zero in every operation. It has no `iter` and does not dereference to a slice, so each old `zip`
failed to compile. A temporary log of all calls with unequal lengths, over the protocol, storage and simulator tests, showed two
that had changed their meaning: caches that used an empty vector for "not computed". They are now an `Option`.

`replica_cost --nodes 64 --rate 5000 --seconds 3`, nine alternating runs at a load average of 36: the replica took 0.104 to 0.136
cores before (median 0.122), and 0.105 to 0.139 after (0.129). Decoding, which did not change, varied as much (0.218 and 0.220). On an idle
EPYC, five alternating runs of five repetitions each gave a median of 0.078 for both (0.071 to 0.084 before, 0.071 to 0.087 after).

## Decisions in the product

- **A proposal holds a change, not a committee.** It then cannot rewrite the table of nodes, firms can read it, and a liar's rival
  proposal costs each node a few hundred bytes.
- **A node key counts only for its node.** If it spoke for its firm, one leaked key would weigh as much as all that firm's voters.
- **A governance key is added only if all nodes of its firm approve.** With a quorum alone, a proposer could list keys of its own
  for the firms that do not vote, and hold their votes beside those of the `f` liars.
- **Nodes collect approvals.** So each firm submits its own, and every node can name the missing firms. A node keeps one approval per
  firm for the open attempt, which bounds what a liar can make it write.
- **Gossip, not flooding.** Forwarding each of `n` approvals from every node to every other takes `n³` frames. The submitter's node tells all
  peers once, and then each node tells one peer a second, until the succession.
- **The proposal file carries the successions and M4's acks.** An offline signer has only the genesis file. Without them it could spend
  its one approval on an epoch that does not exist, or approve a change that contradicts a decided one.
- **A default status has an empty encoding.** An earlier release's progress ends before the status. So with an `Option` byte, an ack
  had two encodings, and the test that mutates every byte of a signed frame failed.
- **A committee links to its predecessor.** A separate history would have needed a second argument in every verifier.

- **A final ack is marked, not frozen.** The model signs one final ack. A frozen one would stop reporting releases (G1) and deliveries (R2), which
  a full or lagging peer needs in order to enter, and a restart would have to find it again. So the statement has a flag that no quorum
  accepts, and the ordinary acker keeps moving the tips that M6 must cover. A later final ack is only harder to cover, so a peer keeps the first.
- **An ack of a later epoch replaces its signer's final one.** Only a signer's newest ack is kept and relayed. With `f` silent liars and `f`
  nodes that have entered, the others would otherwise have neither `q` final acks nor `f+1` later ones. If one such ack is honest, it
  suffices by itself, as in the rule of `f+1`; if none is, all honest ones are final.
- **The state has one committee, the latest decided one.** Only acks use the entered epoch. A first plan kept both committees in every
  component. A node that votes in an epoch cannot decode a later header, so no vote covers one; only a liar's tip can, and the tally skips it.
- **Decoders follow the log.** The store's writer adds a succession to a list that all tasks share. So the replica knows every epoch that a decoder
  accepts, and needs no check of its own on each kind of message. A statement of an unknown epoch becomes a request for the succession.
- **Successions are pulled.** Broadcasting one from every node would cost 100 MB per node at 1,000 nodes. A node that cannot assemble it asks the
  first peer whose ack is final, which is a near one.
- **A peer's batch is checked against the window of its own epoch.** With the latest one, a lower limit kept out tips that M6 must cover, and
  no node could enter. Buffers take each limit's maximum over all epochs.
- **M10 is part of S4's coverage.** It was first a flag that outlived the recovery, so a node could abstain unnoticed, and `f+1` such nodes blocked every change.

The first random test of M4 delivered ballots uniformly, and passed without the carry-over rule. It detects that mutant now that it
prefers recent ballots and announces an attempt every third step.

**An absent node deadlocked the cluster.** It confirmed only with reports of its own epoch, which its peers had left, and M6 needs it to cover their newest tips.
With a backlog above its disk budget, its consumers saw nothing, so nothing was released and it never entered. It now counts the reports of the latest epoch. Its own delivery is one of
them, because every ack that it will sign in that epoch covers it.

**Full disks kept nodes out of the next epoch.** Each sender's final ack named a pending batch that a peer's share (G6) kept out. Entering now has a recovery's exemptions.
That was not enough where the disks had no space for those batches at all, and the holder returned empty: no node was in the next epoch, so it confirmed and released nothing. B9 now also counts
final acks if the voters have not changed. If they have, the way out is to remove or abandon the holder. Nodes that have no space for each other's pending batches still stay in the
ended epoch until then; publishing had stopped before.

## Joining and leaving

- **A learner is an ordinary node on an empty disk.** It recovers and signs acks, which no rule counts. So its release and its lag reach its peers
  without another frame, and its promotion is an ordinary entry. Nobody retains data for it, or any firm could fill all disks with a learner that never starts.
- **The committee file carries the history.** A joiner must know its own epoch before it opens its store, and a new firm's client its authority. Learning
  both from the first peer would have needed a second transport and a second stored file. The entries of added nodes stay editable, for addresses and authorities.
- **Tables grow in place.** Rebuilding the replica at a change would have dropped its sessions and the links' sequence numbers.
- **What a later epoch adds has no entry until a batch changes it.** Peers attest owners and producers byte by byte, and may know different epochs. So an added node's
  namespace, a firm's first table and an heir's tokens are all implied. A batch is judged by the seals and siblings of its own epoch.
  A firm that gains its first sibling counts its `name_quotas` from zero again.
- **The firm's expiry time ignores an added chain without a batch.** Otherwise it would fall to zero at different positions on different nodes, and the learner would
  never get `f+1` equal snapshots.
- **Shards are not recoded.** A quorum of other voters says nothing about who holds a range's shards, so compaction stops at a range from before a change of voters.

**Checked.** A quarter of the simulator's seeds add up to two nodes, promote, remove and seal them beside all other faults. They found that a promoted
learner lost its permission to skip. Real processes found what they did not: a table of held space kept the size that it had at a segment's start.
The directed tests detected 55 of the 56 mutants of the M rules and O10, and missed "M10 acceptance is not adopted", because the node accepted again before its first ack.
[Later tests](#liveness-around-a-change) cover that, compaction and a released cluster. They detect all 29 mutants of M9, M10 and the clauses that changed with them.

## Seals without endorsements

The modelled seal needs endorsements of a removed chain's tips, and retirements. Both are new signed statements, each with its own recovery rule. The
product instead seals what is *delivered*, and asks every voter.

A voter that records an approved seal stops delivering at its end, and says so. A node accepts only when all voters have said so, within the end and
with the chain settled. So no honest voter that was asked has delivered, reported or shown anything beyond, and none will. A node resumes only if `f+1` voters claim more, which
includes one that was asked and has not agreed. Absent voters count towards `f`. One of them may have shown a batch from a hidden certificate, and then halts.

The price is liveness: a seal needs operators if a batch appears meanwhile, or if a voter is silent. Two failures shaped it:

- The simulator showed that an abandoned seal stops its chain for good, and with it a sibling's closing handover. Nothing short of a later approved change proves it undecided.
- With the absent voters inside the change, one liar could have blocked all governance. It answers one node, which accepts, and is then silent. M4 makes every
  later attempt repeat that change. They are now part of the proposal, so the next attempt can name the liar.

### What its model found

That rule was first only argued. The `seals` model now checks it as built, and replaces the model of the rule with retirements (at 73f6dfe4). It has one certified
batch beyond an approved seal, which a liar or a leaked key can reveal at any time, absent and removed voters, B10 or a forked chain, and two disk losses in turn.
Without a disk loss the rule was safe. With one, it could drop a shown batch or halt a voter in four ways. The first three came from reading the code for the
model, which then confirmed them; each is now a mutation.

| Defect | Mutation | Fix |
|---|---|---|
| A recovery accepted any approved change, without M3's or M9's checks. Recoveries in turn could decide a seal that no node had checked. | `AdoptionIsVote` | An adopted acceptance is only a report. |
| A lost disk forgot that it had stopped, and the node could deliver the batch before the ballot arrived. | `RecoveryEndsBeyondSeal` | Beyond a seal, a recovery takes no reply with an acceptance. |
| The claims of a lost disk counted towards the `f+1` at which a node resumes. | `ResumeAtClaimsOfLostDisks` | Only acks count, and none of a disk that is known to be lost. |
| A voter that had missed the announcement still counted those claims. | `VoterMayLackIncarnation` | Every voter's ack must name the acceptor's incarnations. |

The last clause makes "the chain is settled (S7)" redundant: the model passed without it, so it is gone. It had made a seal wait for the condition that only a seal may bring about.

Two ways to block every later change came out of the same work. M4 repeats a change while no `q` acks are free of acceptances, and a seal that voters have passed is never accepted.

- A liar reports an acceptance that nobody has made, and recovering nodes adopt it (`AdoptionStays`). A node now drops it once `q` replies lack it, since those could have ended its recovery.
- An acceptance of an earlier attempt made the firms repeat the *highest* approved change, because nodes keep no other. A node now drops an acceptance once another change is approved. The
  `succession` model checks both, and fails if either is dropped too early (`DropAdoptedAcceptance`, `DropRepeatedAcceptance`).

**What the seal assumes.** Liars and absent nodes number at most `f` (`ExtraAbsentVoter`). A removed node is not asked, so for B10 it counts like a lost disk (`ExtraRemovedReporter`), and a batch that only removed
nodes have shown can be dropped. A recovering node that gets a hidden certificate before the ballot may halt; it has shown nothing. Refusing the seal while a certificate beyond it is known was rejected: a liar could
reveal one after the first acceptance, and block the repeated change for good.

## Reports across epochs

B9 counts the reports of the latest epoch, and any ack of an earlier one with the same voters. The `reports` model checks that with M6, M10, B11 and S8: three epochs, one batch, and a disk loss or a crash after
showing from memory. It found no defect.

| Model | Exhaustive searches | Their states | Random searches of 200,000 runs | Mutations, all detected |
|---|---|---|---|---|
| `seals`, as built: 4 to 10 voters | 9 | 3.9 million | 3 | 13 |
| `reports`: 4 or 7 voters, of which up to two are replaced | 7 | 3.5 million | 7 | 7 |
| `succession`, with adopted and dropped acceptances | 1 | 4.5 million | 3 | 11 |

Not modelled: a seal across attempts, two certified branches after over `f` leaked keys, and a recovering node's own report (`OwnReport`), which the confirmation model has within one epoch.

## Liveness around a change

| Gap | Result |
|---|---|
| A learner that had never started was promoted while a voter recovered, and both waited for `q` peers (seeds 1399, 701963). | Nodes wait for each promoted learner, and no longer count the ack of a lost disk. Without `--absent` for learners, one that answers a single node could block every later attempt. |
| A firm's second node was promoted while its first stayed a learner, which owns the names and can neither transfer nor be taken over (1971, 700391). | The change is invalid. A handover of a learner's chain would make it hold the firm's expiry time, and another first owner would change the key of several tables. |
| A promoted learner that lagged needed `--rejoin`. | The promotion waits, and the learner skips meanwhile. A test does that on real processes, and then keeps a voter away for a removal, a seal and a change of limits. |
| After any change of voters, no node compacted again until the absent member had returned. Under disk pressure, publishing stopped at once. | A range needs a quorum of its own epoch's voters. Its shard then always has a Merkle path; a restored one had used the latest epoch's correction quorum. |
| No released cluster had added a node. | That of 5fc7d67 now replaces and seals its equivocator in a test. It needed no fix. |
| Two contents in flight at the upgrade block their firm. | Any change of the committee ends that, such as the introduction of governance keys, because an entry is exempt from U3. Both contents are then certified, as the release would have done. |
| On full disks, a change waits until the holder is removed or abandoned. | **Not fixed.** A final ack could omit its signer's own pending batches, since an honest sender forks nothing. But a later handover could then drop a certified batch, and S7 relies on the same cover. Space for every window would exceed the budget, of which `f` windows take 15/32. |

## Rejected alternatives

- **An agreed cut (Sui, Aptos, BFT-SMaRt).** It needs consensus while publishers wait. On a forked chain, `q` reports cannot show
  which branch a slow node has delivered, so it also needs a rollback.
- **A closing batch as the seal (S6).** An attacker who splits the honest nodes between two branches blocks it forever.
- **Joint quorums (etcd).** They save about one delay, but double the tally and still need M6 to end.
- **Approvals alone.** A split vote blocks all changes, and withdrawals allow two successors.
- **Merging concurrent changes (DBRB; Kuznetsov and Tonkikh).** Firms would run a committee that none approved.
- **Migration by each sender (Linera).** A silent sender keeps the old committee necessary. M7 resembles its re-certification.

## Changes on full disks

Five nodes of 48 MiB, one of them killed, were filled by four firms at once. Removing the holder then worked, also after a change of limits that all had entered (6 of 6 runs, one with seven nodes).
With messages of 1 MB, a change of limits left one node in the ended epoch in 1 of 4 runs. The other three were no quorum, so the removal could not follow.

No record of the epoch lacked space. That node had 3.5/32 of its capacity free, below the limit of 4/32 for peers' batches, and its entry had to cover a batch that a peer had acked.
A node whose epoch has ended now stores batches down to 2/32, like those that it can deliver at once. That covers pending batches of at least a sixteenth of the capacity.
It is no complete fix: all senders together may have 12/32 pending, and a lagging node may be at 2/32 already.
