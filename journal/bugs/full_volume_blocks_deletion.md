# full_volume_blocks_deletion

Found by a model tester of the running system.

- **Symptom.** Another program filled a node's volume while a peer held its data. Once that was stable, the node deleted nothing and stayed full.
- **Cause.** A deletion writes a manifest first, for which a spare segment is the reserve. Maintenance removed the spares as soon as the
  volume was short, and the other program took their space.
- **Fix.** While the volume limits the budget, the last spare stays until a write fails and a segment's worth of stable data can be
  deleted. The first attempt gave it up for any deletion, and the script still failed in 3 of 5 runs: the spare went to a compaction or to a nearly empty segment, which freed nothing. Removing a stable
  segment before the manifest was rejected: it may hold records that are still needed.
  A carry file can also exceed the spare. It is then removed, and later stable segments are retired until nothing needs the copy.
- **Test.** `node_on_a_full_file_system_deletes_data_that_becomes_stable_later` failed with the fix disabled. The tester's script, which failed before, passes.
- **Cost** (reasoned, not measured). None. A node that restarts on a volume without a free byte has no spare, and a program can still take the
  space between the removal and the write. The operator must then free a segment's worth.
