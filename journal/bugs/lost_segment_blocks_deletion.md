# lost_segment_blocks_deletion

Found by a model tester of storage.

- **Symptom.** A lost stable segment with over 1,024 batches stopped deletion, and then publishing.
- **Cause.** Retirement waited for every damaged batch, and each scrub pass queued the failed ones as new.
- **Fix.** It waits only for batches whose outlines are needed, and for at most 30 s without a repair.
- **Test.** `lost_segment_does_not_block_deletion_for_good`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). None.
