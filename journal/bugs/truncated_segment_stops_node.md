# truncated_segment_stops_node

Found by a model tester of storage.

- **Symptom.** With `direct_io`, reusing a truncated segment stopped the node.
- **Cause.** The spare's size came from the summary.
- **Fix.** A spare that is missing or shorter than expected is dropped, by maintenance and by the writer.
- **Test.** `truncated_file_becomes_neither_a_spare_nor_a_segment` failed with the fix disabled. The first test,
  `truncated_or_missing_file_is_not_used_as_a_spare`, did not. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). One `open` and `fstat` per segment.
