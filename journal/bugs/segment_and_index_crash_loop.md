# segment_and_index_crash_loop

Found by a model tester of storage.

- **Symptom.** With a bit flipped in a stable segment and in its index, the node exited after every start.
- **Cause.** The failed rebuild of the index ended maintenance.
- **Fix.** Deletion continues without the index. Records that are still referenced are carried as damaged, so reads have them repaired.
  Until its deletion the segment stays unreadable on that node.
- **Test.** `stable_segment_is_deleted_although_it_and_its_index_are_damaged`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). The base may move to the checkpoint.
