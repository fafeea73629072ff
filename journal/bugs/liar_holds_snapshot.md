# `liar_holds_snapshot`: a partly abandoned liar makes a snapshot wait

Found by simulator seed 137, after the fix of [`successive_disk_losses`](successive_disk_losses.md).

A liar releases nothing, and at most `f` peers abandon it and delete. A node that needs one of their floors cannot prove it
stable. It waits, with a warning, until its operator abandons the liar too. Nothing is lost.

To that node, this looks like an absent honest member beside a lying peer's floor, where a skip loses data. The timeout that
ended the wait caused that loss, so it stays removed. The [last section](#third-attempt-the-abandoning-peer-keeps-attesting) has the fix.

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

## Third attempt: the abandoning peer keeps attesting

R needs a second attester of an early position, and P can be one without any signature. An abandonment has to free payloads, but attesting needs only outlines.

- **P** deletes as before, but its base stays within what every voter has released, or what `q-1` peers call stable. It keeps the outlines above that, and polls for those claims meanwhile.
  The second base of the first table failed because it could attest one position; outlines serve every later one, so the liar gains nothing by releasing more to Q.
- **R,** once catch-up has failed and no union of stable floors is attested, asks for the stable part of the union of all floors. That is at least P's base and Q's floor. Q supplies the batches above it.

No condition of a skip changes, so this cannot lose what the two reverted timeouts lost. All three runs of the table above now end, or skip only what L has released. No message or file format changes.

| Guess | Finding |
|---|---|
| `f+1` claims can release the base | Liars could make them to P and not to R. Of `q-1` peers and P, `f+1` are honest. |
| Hold the base only while the member is abandoned | After a reinstatement, P's floor is as unprovable as before. The limit uses the releases instead. |
| Limit the outlines to a part of the budget | Estimated, not built: they are a quarter to a third of what a full node of 64 holds, so a useful limit would halve the replay history after every abandonment. They are deleted last instead. |

**Cost.** While only some firms have abandoned a member, its outlines displace their replay history. Once a quorum has, they go within one round of polls. With an archive there is no cost.

**What remains.** Both cases keep the warning, and lose nothing.

- P gives up the outlines when nothing else is left to delete, because an abandonment must free the disk. Q holds the same outlines and the shards too, so with equal budgets Q fills first, and abandons too.
  P needs a much smaller budget, or other held data. The simulator's operator therefore still follows the warning.
- With two liars that different peers have abandoned, fewer than `k` peers may still hold the batches above the stable position. Only an abandonment can then end the wait, since those batches are gone. This is reasoned.

**Tests.** `g5_empty_disk_takes_a_snapshot_although_only_one_peer_has_abandoned_a_silent_liar` is the former expected failure, and now also checks what was skipped. It failed before the fix, as did the same for a rejoin.
`g4_outlines_for_an_abandoned_member_never_fill_a_disk` covers the last resort. Three older tests needed another set-up, with the same assertions:

| Test | Change |
|---|---|
| `g5_unstable_floors_permit_no_skip_until_the_absent_node_is_abandoned` | Its three peers offered late floors but still attested early positions, which R now finds. They now attest none, as after a lost base. |
| `g5_node_whose_transfers_are_overtaken_asks_for_its_reinstatement_and_then_rejoins` | A base now trails its floor by a poll, which is longer than that test's transfer. Its peers attest nothing below their floors. |
| `d3_outline_files_are_deleted_after_the_cut` | It removed one copy of a base that is now first written after the cut. It removes both copies then, which is weaker for legacy outlines. `g5_lost_base_that_no_peer_attests_is_replaced_by_the_checkpoint` checks that a lost base keeps no outlines. |

A trailing base also exposed that saving the outlines of a segment with a damaged index failed the whole maintenance step. That now leaves a gap, like a damaged batch.
