# Bug: replay_limit_reorders_requirement

Open. Found by the randomized storage test of archive generations, in 1 of 5,629 histories. Not reproduced on real processes.

**Symptom.** After disk losses and a snapshot, a replay from the archive shows a liar's message before one that it requires.

**Cause.** From reading the failing history: the liar's header omits the dependency, and the required message has two copies. The
generation has the first copy, the liar's message and the second copy in that order. The snapshot covers only the last two, so the replay
leaves the first copy to the next source. An honest header names its dependency, which every snapshot with that header then covers.

**Fix.** None was attempted, for lack of time. A replay without `until` would have to check requirements and reorder batches, as one with `until` does.

**Test.** `d5_replay_shows_a_required_copy_before_a_liars_message`, which is expected to fail.
