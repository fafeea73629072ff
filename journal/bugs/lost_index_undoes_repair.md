# lost_index_undoes_repair

Found by a model tester of the running system.

- **Symptom.** After a completed repair, one flipped bit in that segment's index made the next start discard the log and the signing state.
- **Cause.** A patch leaves the damage in place, so the index could no longer be rebuilt, and it had no copy.
- **Fix.** The index of a damaged segment gets a copy, in the step that reports the repair. A start does the same for existing patches.
  The scrub verifies both. Copying every index was rejected: it costs space and two syncs per segment, for files that can be rebuilt.
  Damage that nothing has noticed yet, together with damage to its index, still starts a recovery.
- **Test.** `s1_repair_survives_damage_to_the_index_of_its_segment` failed without the copy. The tester's script, which failed before, passes.
- **Cost** (reasoned, not measured). One more file per damaged segment.
