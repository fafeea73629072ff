# `liar_holds_snapshot`: a partly abandoned liar makes a snapshot wait (open)

Found by simulator seed 137, after the fix of [`successive_disk_losses`](bug-successive_disk_losses.md).

A liar releases nothing, and at most `f` peers abandon it and delete. A node that needs one of their floors cannot prove it
stable. It waits, with a warning, until its operator abandons the liar too. Nothing is lost.

To that node, this looks like an absent honest member beside a lying peer's floor, where a skip loses data. The timeout that
ended the wait caused that loss, so it stays removed. The test `liar_holds_snapshot` is expected to fail.
