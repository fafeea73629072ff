# Bug: earliest_skips_restored_archive

Found by a model tester of the operator's tools.

**Symptom.** After a restored backup had uploaded older messages than the archive had, `--from earliest` skipped them.

**Cause.** The earliest cursor came from one pass over the generations, newest first.

**Fix.** The pass is repeated until the cursor no longer falls, as a replay does.

**Test.** `earliest_cursor_includes_what_a_restored_backup_has_archived`.
