# Bug: scrub_skips_outlines

Found by a model tester of the operator's tools.

**Symptom.** One bit flipped in an outline file on each of two nodes of four, 35 s apart. Neither reported or repaired it, and an abandoned
node's `--rejoin` then made no progress.

**Cause** (read). The scrub reads no outline file. A reader deletes a damaged one, and only a failed search for duplicates fetches outlines again.
A failed attestation is dropped, so fewer than f+1 peers attest the snapshot.

**Fix.** Each file has a second copy, and a reader uses either. The scrub copies a new file in the same maintenance step, and verifies both copies of all files at up to 1 MiB/s.
That also gives a released directory its copies. A copy takes only free space, and counts as held by its chain.

**Rejected** (reasoned). Writing both copies at the retirement could exceed the reserve of maintenance, and so block a deletion. `MirroredFile` has one envelope, and a start
reads only the first of a file's two. Fetching needs a new peer message for headers.

**Cost** (calculated, for one run per message). The absence that a budget covers is 12 to 17% shorter with 16 nodes, and 20 to 27% with 64. Two tests of `compaction_work.rs` fill their disk to the last round,
so their budgets grew by 200 KiB for 177 KiB of copies. Not tried: deleting the copies when the disk is nearly full, which would remove that cost, or parity instead of a copy.

**Test.** `s1_scrub_restores_either_copy_of_each_outline_file`, which failed before the fix. The tester's script was deleted: since tokens, an abandoned sibling keeps no outlines, so it ended in its set-up.

## Second fix: no copies

The copies were deleted before their format was released, which gives back the absence above. By then a node derived missing outlines from downloaded
batches ([removed_archive_blocks_recovery](removed_archive_blocks_recovery.md)), so the objection to fetching, a new peer message, no longer held.

The scrub reads the files at up to 4 MiB/s and marks a damaged one. The restorer lists the heights that no intact file covers, and downloads the ranges that
its shard table names for them. The damaged file stays until it is replaced, because a read error may be temporary. The same search runs at each start, and
after a reader has deleted a file. A range that already has a shard gets no second one.

**What the copies covered and this does not** (read). Peers hold a batch only until it is stable, but a snapshot is attested at stable heights. So damage that the scrub has not found
by then moves the base to the checkpoint, with a warning. Legacy runs cannot be derived either, so a firm with siblings has no repair until its cuts are below the base.
Both cost one attesting peer and no data. A recovery needs `f+1` of them.

**Rejected** (reasoned). Letting the base wait for the restoration of stable heights: the peers are deleting those shards at that moment.

**Tests.** `s1_scrub_restores_damaged_outline_files` and four more in `shards.rs`. The limits of `d3_outline_files_are_deleted_after_the_cut` and the budgets of `compaction_work.rs` are the original ones again.
The first fix's test removed files without syncing the directory, so its power loss brought them back, and that fault was never tested.
