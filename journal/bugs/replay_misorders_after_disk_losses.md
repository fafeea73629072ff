# Bug: replay_misorders_after_disk_losses

Found by longer runs of the randomized storage tests of [archive generations](replay_repeats_across_generations.md). Not reproduced on real processes.

**Symptom.** After disk losses, a read from the archive shows a message that is "repeated or out of order". That happened in 1 of 2,141 histories
with `until`, and in 1 of 9,031 without. Both also fail without the fix of [replay_limit_reorders_requirement](replay_limit_reorders_requirement.md).

**Causes.** There were three, and only the first needs a disk loss. The name was a wrong guess for the others.

1. *Without `until` (seed 9030).* A replay omitted a generation's batches beyond its limit, among them the copy that had met a liar's
   requirement. The earlier fix looked for such copies with `find_runs`, which indexes only the node's own firm. So it never worked for another firm.
2. *With `until` (seed 7768), on a plain log.* A batch that was shown ahead of the local order ended with a message beyond the end, and the cursor
   passed it. The search for unshown copies assumes that a passed message's link is on the later copy. Here it was on the passed one, and was lost.
3. *With `until` and a constructed start (seeds 1376, 1492, 2110 and 3325 of 4,000; found by the first longer run of this fix).* The start covered number 2 of a producer, and
   only the end covered number 1. The covered message counted as meeting the requirement of number 3 in the same batch, which then preceded number 1.

**Fix.**

1. A replay omits nothing that its cursor does not cover: see [replay-order](../decisions/replay-order.md). `reader/replay_order.rs` is deleted.
2. The cursor passes messages beyond the end only in the order of the source.
3. A number counts as provided only if the batch shows it before any message that requires it.

Every source also has a last [check](../decisions/replay-order.md#the-check) before a batch is shown.

**Failed attempt.** For the third cause, ignoring hidden messages made a batch wait for its own first message, and a valid read got `CyclicEnd` (seed 60).

**Tests.** `d5_replay_shows_a_previous_number_of_another_firm_before_a_liars_message` and
`d3_bounded_read_keeps_the_links_of_a_batch_that_it_has_shown_ahead` are the two former expected failures. Seed 1492 is now part of
`d3_read_between_arbitrary_cursors_fails_only_if_no_causal_order_exists`.
