# Bug: lost_index_hides_older_generation

Found by a model tester of the fixes.

**Symptom.** An index lost both copies after every log had deleted its batches. A replay got 0 of 300 messages, and `status` had no archive
error and no remedy. An adoption served all 300, because an older generation had them.

**Cause.** `status` reported only a rebuild that could not be planned or ordered. This one waited indefinitely for a batch that no peer had.

**Fix.** It also reports a rebuild for whose next batch every peer was asked without success. The rebuild continues, because a stopped peer may have the batch.

**Test.** `lost_index_is_reported_while_no_peer_supplies_its_batches`, which fails without the fix.

**Cost.** None.

## The replay

**Cause.** A replay used only the newest generation that continued from its cursor.

**Fix.** If an index of that one is lost, it reads another generation that starts before the cursor and ends after it. Such a generation
has every link of the covered messages.

**Test.** `g3_replay_uses_an_older_generation_instead_of_lost_indexes`, which fails without the fix.

**Cost.** A replay that fails on a lost index first tries each such generation.

**What remains.** A retry, a certificate and a read with `until` can still need the newest generation's index.
