# `liar_holds_snapshot`: a partly abandoned liar makes a snapshot wait (open)

Found by simulator seed 137, after the fix of [`successive_disk_losses`](bug-successive_disk_losses.md).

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
