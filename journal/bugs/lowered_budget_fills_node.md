# lowered_budget_fills_node

Found by a model tester of the running system.

- **Symptom.** After `disk_budget` was lowered while a member was absent, the node stopped delivering and refused publishes, although its
  shards would have fitted.
- **Cause.** Compaction writes shards before it frees their segment. The reserve is sized for the new segments, and a node without
  free space wrote no shards at all.
- **Fix.** A store that starts above its budget, or with segments of a larger size, compacts whenever the file system has the space. That
  ends once those segments are deleted and some capacity is free.
- **Test.** `store_compacts_itself_into_a_lowered_budget` failed with the fix disabled. The tester's script, which failed before, passes.
- **Cost** (reasoned, not measured). Until then the node may exceed the new budget by one old segment. A node that starts between its capacity and
  its budget, with segments of the right size, cannot be told from a full one, and waits for its holder.
