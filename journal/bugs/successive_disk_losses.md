# `successive_disk_losses`: replaced disks lost an absent member's message

Found by a model tester of storage, from a known limit.

## How it showed

With one of seven nodes down, three lost their `base`. Six disks were then replaced one at a time, and no file held a message with
a receipt.

## Cause

A floor counted as a claim of stability, although a lost base is replaced from the checkpoint. Two timeouts also lifted the
condition of stability.

## Fix

Neither does any more, and nor does `--rejoin`. The timeouts existed because a liar can state another release to each peer, so
that no `f+1` agree. The first unbuilt option of [snapshots](../decisions/snapshots.md) closes that: peers already store each member's signed
release, and now forward it on request. A position is stable if `f+1` peers say so, or if every member has signed it. Sending all
proofs with each offer would take space quadratic in the committee's size.

A recovered node claims what it has seen proven, instead of its floor. An abandonment has no proof. If at most `f` peers have
abandoned a member and their floors are needed, the node waits, and `status` names that member. Starting it, or abandoning it on
this node, ends the wait.

## Test

`g5_unstable_floors_permit_no_skip_until_the_absent_node_is_abandoned` and
`g5_forwarded_release_of_a_silent_member_proves_a_floor_stable` pass, and mutants of both rules are detected. The second replaces
a test in which that node had to ask for `--rejoin`. The simulator's operator now abandons a liar that the warning names; seed 137
waited for that.

The tester's script passes on real processes, together with the copy of `base` that nodes now keep.

## Cost

A recovery can wait for an operator where it used to skip. There are two new peer messages (wire version 4).
