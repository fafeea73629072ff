# failed_rename_leaks_segment

Found by a model tester of disk faults.

- **Symptom.** ENOSPC from the rename to a spare left the segment on disk until a restart.
- **Cause.** The manifest had already dropped it, and nothing repeated the rename.
- **Fix.** The file is removed instead.
- **Test.** `segment_that_cannot_be_renamed_to_a_spare_is_removed`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). None.
