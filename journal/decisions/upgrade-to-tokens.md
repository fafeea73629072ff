# The upgrade to tokens

## Problem

Releases up to 5fc7d67 let two chains of a firm certify the same number, and linked equal copies at delivery (D3). [Tokens](ownership.md) exclude that,
but only if the first owner knows the firm's highest numbers. The upgrade had to meet these conditions, with an absent node, uncommitted consumers, an equivocator,
batches in flight at the stop, a directory from a backup, and `f` liars:

1. All honest nodes agree where the old history ends, and who owns each producer there.
2. No number that a release has confirmed, or could still certify, gets a second content afterwards.
3. No log, archive, ID, cursor or certificate changes, and no recovery skips unreleased data.
4. A new committee pays nothing.

## Options

| Option | Why not |
|---|---|
| Wait until every node has released one position, and store a snapshot there ([the design](ownership.md)) | With an absent node, a consumer that has not committed, or a fork, no such position exists. |
| One statement of a position and the first owners, signed by `q` nodes ([the plan](tokens.md)) | The signers must first converge, which is consensus. One liar that keeps publishing in the old format stops the upgrade for all firms. It also needs a message, a record, a snapshot and a way for a late node to learn it. |
| Each chain's first new batch is an opening (S5) | It works, but a running node needs no new incarnation to end its own chain. It would also interrupt firms with one node, which have no tokens. |
| Tell the formats apart by the writer bit of the incarnation | A released liar could set that bit, and its batch would count as checked against tokens. |
| **A kind in each header, and one cut per chain** | Chosen. |

Tokens never leave their firm, so nothing committee-wide has to be agreed. A chain has one certified branch. The certificate of its first new batch therefore *is* a
statement of `q` nodes on where its old history ends, and every way of fetching, storing and skipping batches already carries it. The rules are U1 to U4 in
[rules.md](../../docs/design/rules.md#upgrade). They take about 120 lines, beside the search for copies that reading the old history needs anyway.

## Argument

**The formats are disjoint.** Every release rejects a header with a trailing byte, and a new header always has one. A new committee has `format = 3` under its digest, and rejects headers without it.

**Agreement (1).** Legacy batches move no token, so the owners at a firm's cut are the initial ones, whatever the history was. A released checkpoint, base or snapshot needs
no migration. The numbers stay where they were, in each chain's table. Once a node has delivered the cuts of a firm, it has delivered all its legacy messages, so all nodes judge a new message alike.

**A new batch adds no second content (2).** Each of its `q` voters had delivered every cut of the firm, and found the number free (U2). A hidden certificate is below a cut: a sender extends its own chain, and a
handover covers whatever can be certified (S5).

**A legacy batch adds none either (2).** Nobody can tell when a liar has signed one, and an opening must be able to cover the honest ones. So upgraded nodes still ack them, but never beside
another content (U3). Two certificates share an honest voter, which then acked both before its upgrade.

**The old format ends.** U4 bounds it by a window, so the limits on needed fingerprints could go.

**Nothing is skipped (3).** A late node fetches legacy batches like any others, and G5 is unchanged. A snapshot below a cut carries the outlines above its horizon, as before. Above the cuts, the horizon is the position.

**A new committee (4)** sends one more byte per header, and no cut.

## What it costs

- **Two contents in flight at the stop can block their firm for good.** If more than `f` honest nodes have acked each, no opening can cover or omit either. That is inherent. A node that sees one report
  of a second content cannot tell a hidden certificate from a liar's new batch. I chose safety. It takes two contents under one number, which needed a crash or a liar before, in the milliseconds of the stop.
  Stopping the publishers excludes it, and `status` of the release shows pending batches, so there is no new command.
- **A recovery is exempt from U3,** because it must cover whatever honest peers report (S4). Without that, a lying firm could block all later recoveries. So until a firm's cuts, a recovered node counts as
  faulty for condition 2. That is also the operators' way out of the block above: after a recovery of each node, both contents are certified, as the release would have done.
- **Entering an epoch (M6) is exempt too,** for the same reason: the lying firm could otherwise prevent its own removal. All nodes do that, so condition 2 does not hold for a firm that still lacks a cut at a change of the committee.
- **A forked chain needs a closing batch** before its firm publishes. The release stopped such a firm only at the limit on fingerprints. If the closed chain is the firm's first, its
  tokens need one more handover, from `q` nodes that have not recovered since the fork (O7). Starting them at the first open chain would avoid that, but a handover can be concurrent with the closing batch, so nodes would differ on the owner.

## Wrong guesses

- *"Ack a conflicting batch once `f+1` nodes have."* That would end the block. But one honest node that has not heard of the first content acks the second, and `f` liars amplify that.
- *"A recovered node could abstain on that chain."* An unreported chain cannot be covered, so `f+1` such nodes would block all recoveries.
- *"The first new message must depend on the cuts."* It suffices that each voter has delivered them. That needs no height of the cut in any state.
- `committee assemble` rewrites the file whenever a firm rotates its authority. It would have added `format = 3`, and so refused every upgraded committee for its digest. It now keeps the format.
- An idle sibling's empty batches used to end the wait of a read with `until`. Without them, such a read would have hung. A cut now ends that wait for good.
- Takeovers read bit 63 of an incarnation as a writer's flag. A liar could set it under a release, just before the upgrade. Every node would then have rejected its own log, or a peer's
  response to S2. Legacy headers and announcements are now the sender's, whatever their bits, and a new announcement says whether it has a writer.

## Checks

`upgrade_schedules.rs` runs the real replicas through random upgrades: 4 or 7 nodes, up to `f` liars that ack everything and sign more legacy batches, any acked prefixes, hidden certificates, an
absent node, restarts, and a backup or an empty disk. Two batches under one number differ far more often there than in practice.

| Run | Result |
|---|---|
| 600 schedules | No second content that an honest node had not acked beside the first. No certifiable batch lost. |
| The 358 of them without two contents | The firm publishes through each honest node. |
| The 242 with two contents | 128 firms are blocked. In a run of the first 300, each one without liars published after the recoveries. |
| Every cluster in `tests/released` | Its tests pass unchanged. Its producers get their original receipts, continue on each node, and fail over. |
| `upgrade_under_load.py`, seeds 1 to 20 | The binaries of 5fc7d67 are killed under 6 or 9 publishers of 2,000 messages a second, which keep running. Every message is shown once, in order and as its receipt says. |

In those 20 runs, a debug build on four shared cores was ready 0.7 to 2.9 s after its start, also with a backup or an empty disk. With an absent node it took 5.0 and 5.3 s: 2 s for S2, and 2 s until the takeover.
Six more runs passed on a release build of 0db5919a, with seeds 13, 19 and 21 to 24. At a load average above 100, an absent node then cost 5.6 to 7.7 s.

Each clause has a mutant, and a test of `upgrade.rs` detects each. The 48 default schedules also found these by themselves:

| Without | First failure |
|---|---|
| The comparison with delivered messages (U3) | Seed 0: two contents |
| The comparison with acked ones (U3) | Seed 19: two contents |
| A recovery's exemption (U3) | Seed 20: the recoveries do not end the block |
| The takeover of a chain without a cut (U2) | Seed 1: a blocked firm |

They did not find the mutant in which peers ack a token before the cuts, because that mutant left the honest sender's own check in place. It now removes that too, and was not run again.
