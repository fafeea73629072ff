# replay_retention_starts_early

Found by a model tester of storage.

- **Symptom.** Messages that were held for longer than `replay_retention` were deleted at their release.
- **Cause.** The time counted from the write.
- **Fix.** It counts from when nobody holds the segment.
- **Test.** `retention_starts_when_the_last_holder_has_released_a_segment`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). Data stays longer, within the budget.
