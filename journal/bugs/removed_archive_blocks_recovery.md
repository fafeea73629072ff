# Bug: removed_archive_blocks_recovery

Found by a model tester of the operator's tools.

**Symptom.** Two of four nodes removed or replaced their archives while a consumer was behind, and showed no warning. That consumer's node then
lost its disk, and never finished its recovery. Abandoning it, reinstating it and `--rejoin` made it ready, but skipped its 800 unread messages.

**Cause** (read). A node with an archive saves no outlines. Without that archive it restores its shards but not the outlines, so it attests no
position between its base and its checkpoint.

**Failed attempt.** With outlines saved beside an archive too, the tester's script passed in its one run. But they grow for as long as a member
is absent, so an archive would no longer cover an absence of any length, and `d4_archive_replaces_the_outline_files` failed. The change was dropped.

**Fix.** The node downloads every closed range anyway to restore its shard, and now derives the outlines from it (`history/restoration.rs`). It fetches the batches of open ranges like damaged ones,
because an idle chain never closes its range. The first version still left a gap of one batch: a segment that was retired but not deleted is compacted from the log, so a start now reads those too.
`status` warns while outlines are missing.

A derived run lacks `previous_number` from earlier batches. Only a search for duplicates reads that, so nothing is restored for a firm whose cut is above the base.

**Test.** `g5_node_without_its_archive_restores_outlines_with_its_shards`, which failed before the fix. The tester's script failed on real processes at d7377391. With the fix it passed, once with a removed
and once with a replaced archive, and was deleted.

**The rest.** Only unstable ranges are restored. If the lagging node released more before the restoration had ended, a gap remained between the base and the stable heights, and the base jumped to the checkpoint.
The node then attested nothing that the lagging one could skip to.

It now downloads a base at its stable heights instead, with the existing snapshot requests, and installs it without a skip. That also replaces a lost base. If `f+1` peers attest none within 30 s,
the base jumps as before, because outlines accumulate meanwhile. So over `2f` nodes that remove their archives at once, while a member is behind, still attest nothing for it.

`g5_node_without_its_archive_downloads_a_base_at_the_stable_heights` failed before this. `g5_lost_base_that_no_peer_attests_is_replaced_by_the_checkpoint` covers the timeout.
