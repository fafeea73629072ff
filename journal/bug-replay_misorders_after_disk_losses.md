# Bug: replay_misorders_after_disk_losses (open)

Found by longer runs of the randomized storage tests of [archive generations](bug-replay_repeats_across_generations.md). Not reproduced on real processes.

**Symptom.** After disk losses, a read from the archive shows a message that is "repeated or out of order". That happened in 1 of 2,141 histories
with `until`, and in 1 of 9,031 without. Both also fail without the fix of [replay_limit_reorders_requirement](bug-replay_limit_reorders_requirement.md).

**Cause.** Unknown. Both traces show a wrong order, not a repeat. With `until` and no liar, `show_unblocked` shows 1:2 while the batch that its header
depends on is only partly shown. Without `until`, the archive shows a liar's number 2 before either copy of number 1.

**Fix.** None was attempted, for lack of time.

**Tests.** `bounded_replay_misorders_after_disk_losses` and `unbounded_replay_misorders_after_disk_losses` are expected to fail.
