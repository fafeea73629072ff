# Bug: removed_archive_blocks_recovery (open)

Found by a model tester of the operator's tools.

**Symptom.** Two of four nodes removed or replaced their archives while a consumer was behind, and showed no warning. That consumer's node then
lost its disk, and never finished its recovery. Abandoning it, reinstating it and `--rejoin` made it ready, but skipped its 800 unread messages.

**Cause** (read). A node with an archive saves no outlines. Without that archive it restores its shards but not the outlines, so it attests no
position between its base and its checkpoint.

**Failed attempt.** With outlines saved beside an archive too, the tester's script passed in its one run. But they grow for as long as a member
is absent, so an archive would no longer cover an absence of any length, and `d4_archive_replaces_the_outline_files` failed. The change was dropped.

**Not tried.** Fetching the missing outlines and headers from the peers, which would also fix [scrub_skips_outlines](scrub_skips_outlines.md).

**Test.** `tests/known_bugs/scripts/removed_archive_blocks_recovery.py`, which is expected to fail.
