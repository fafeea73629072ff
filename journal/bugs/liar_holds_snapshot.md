# `liar_holds_snapshot`: a partly abandoned liar makes a snapshot wait (open)

Found by simulator seed 137, after the fix of [`successive_disk_losses`](successive_disk_losses.md).

A liar releases nothing, and at most `f` peers abandon it and delete. A node that needs one of their floors cannot prove it
stable. It waits, with a warning, until its operator abandons the liar too. Nothing is lost.

To that node, this looks like an absent honest member beside a lying peer's floor, where a skip loses data. The timeout that
ended the wait caused that loss, so it stays removed. The test `liar_holds_snapshot` is expected to fail.

## Designs that were examined and not built

A node that cannot tell the two cases apart must end up with the absent member's data in both, or must get an early position
attested by one honest peer.

| Design | Result |
|---|---|
| Skip, and restore the shards afterwards | Restoration handles only closed ranges. An idle chain's last range never closes, and the position's dependencies reach into it. |
| The abandoning peer keeps a second base, at what all have released | It can attest only that position. The liar releases a little more to the other peer, whose floor then passes it. |
| Delete only after `f+1` signed abandonments | Complete, but a full node could no longer free its own disk, which the released runbook promises. |
| Skip if the member claims to have delivered the position | Its consumers lose their other copies, and a liar claims less. |
| Move a base only to a position whose digests `f+1` nodes have signed | Complete: one honest peer can then prove its early snapshot. It needs signed attestations, an exchange before each move of a base, and space for them in that file. This is the one to try next. |

The simulator's operator had abandoned every liar that the warning named. It now does so only if an honest node has abandoned that
liar before, so a liar that blocks a recovery by itself fails the seed again.

## Second attempt: count the faults

A node needs a snapshot only if it is recovering or has been abandoned. These cases differ.

| The node | Honest peers, within `f` faults | Result |
|---|---|---|
| Rejoins with an intact disk | `2f` | Blocked if `f` of them have abandoned a liar. **Fixed.** |
| Recovers, and one liar is partly abandoned | `2f+1` | Never blocked: `f+1` have not abandoned the liar and have proven floors, or `f+1` call the later position stable. |
| Recovers, and two liars are | `2f+1` | **Open** from 10 nodes on, by reasoning. Each liar withholds its release of another chain, so neither chain has `f+1` claims. |
| Recovers, with over `f` faults | `2f` or fewer | **Open.** The expected-failure test is this case: a liar and a lost disk among four nodes. |

**Fix.** After 30 s without a chunk, a rejoining node that is not recovering accepts a position that `q-1` peers have released.

- It loses no copy. Stability protects the batches that a lost disk had held for an absent member, and this node never delivered them.
- It shows nothing unconfirmed. With the node itself, `q` have reported the position (B9). If a member lacks the skipped batches, the node
  counts as a lost disk until it has their shards, as after an abandonment. It still retains all later batches for that member.
- It calls nothing stable. Its offers still need every member's release, so no recovering node skips further because of it.
- It ends. An honest floor passes no release of an honest peer, unless that peer is abandoned too.

**Test.** `g5_intact_disk_rejoins_although_only_one_peer_has_abandoned_a_liar` fails without the rule, and four mutants of it are detected.
`g5_empty_disk_recovers_however_many_peers_have_abandoned_a_silent_liar` covers the second row. The simulator's operator now abandons a liar
only for a recovering node. In seed 195, a rejoining node of four was held by an abandoned liar, and continued by itself. The case was not
run on real processes.

**Cost** (reasoned, not measured). Such a rejoin waits 30 s, and skips some batches that `f` peers still have.

**Why the signed attestations were not built.** They were worked out against the code, and no further:

- A signature must cover every chunk. The chunks of outlines depend on the requester's position, so they need another division.
- Each move of a base would make `f` peers derive and hash a whole snapshot, with all its needed fingerprints. Under load, a base moves every
  few segments. Asking only after an abandonment is too late, because the abandoning node may not reach the peer with the early floor.
- Deletion would then wait for peers, and no released base has signatures.

Another complete design needs no signatures. The node takes the late, attested snapshot, but also fetches and keeps the batches from the
early floor on, which its headers authenticate. That needs storage and serving of batches below a skip.

## The second attempt is reverted

A model tester of that fix paused an honest peer for 38 s, without any liar. The rejoining node skipped 14,958 of 20,000 messages that the
peer still had (`rejoin_skips_paused_holder`). Before the fix, it waited and fetched them all. That loss is worse than the wait, so the rule
and its two tests are removed, and a rejoin can be held again.

## Why no rule of selection can fix it

Let node R of four need a snapshot. Peer P offers a late floor, peer Q an early one, and L is silent. R receives the same in these runs:

| Run | Liar | Skip to P's floor | Install Q's snapshot alone | Wait |
|---|---|---|---|---|
| P has abandoned L | L | Safe | Safe | This bug |
| L is slow, and has the batches | P | Skips messages that honest peers still have | Safe | Ends |
| L is slow, and P has abandoned it | Q | Skips messages that L has | Installs forged numbers and fingerprints | Ends |

Each action fails in one run, and no timeout separates a slow L from a silent one. A fix must therefore give R more information: a proof of Q's
early snapshot. The signed attestations above are one, so a fix is possible, at the price of a new base format and an exchange before deletions.

Deriving that proof from the late, attested snapshot was also examined on paper. The hash chains authenticate the early headers and the batches
in between. But a producer that expires between the floors, or a fingerprint that is needed only at the early one, leaves no trace at the late
one. A forged fingerprint would hide a message as a copy. No code was written, and the wait stays.
