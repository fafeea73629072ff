# Bug: replay_limit_reorders_requirement

Found by the randomized storage test of archive generations, in 1 of 5,629 histories. Not reproduced on real processes.

**Symptom.** After disk losses and a snapshot, a replay from the archive shows a liar's message before one that it requires.

**Cause.** From reading the failing history: the liar's header omits the dependency, and the required message has two copies. The
generation has the first copy, the liar's message and the second copy in that order. The snapshot covers only the last two, so the replay
leaves the first copy to the next source. An honest header names its dependency, which every snapshot with that header then covers.

**Fix.** Before it shows a batch, a replay looks up the batch's requirements in the chunk indexes. If it has left out an earlier copy and
the subscriber has no other, it extends its limit to everything that precedes the batch in the generation, and reads that first.

**Test.** `d5_replay_shows_a_required_copy_before_a_liars_message`, which fails without the fix.

**Cost.** In chunks that reach beyond the limit, a replay searches indexes for each requirement on a firm with several nodes, and fails
while one of those indexes is lost. Before it extends the limit, it waits until the node has delivered the added messages. No format changes.

**Open.** Longer runs found two failures whose causes are unknown. `check_bounded_reads(8, ..)` fails with seed 7768, with and without
the fix. `check_unbounded_reads` fails with seed 9030, which was not run without the fix at first.
It fails that way too; see [replay_misorders_after_disk_losses](replay_misorders_after_disk_losses.md).

**Replaced.** That lookup covered only the node's own firm. [replay-order](../decisions/replay-order.md) removes the limit instead.
