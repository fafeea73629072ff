# Bug: staged_index_blocks_move

A model's lead, shown on real processes with moto's S3 server. The script created the staging file itself.

**Symptom.** A crash can leave `022.index#1` in a directory archive. After a move to S3 that copied it, the node refused the complete
copy and asked for `--adopt-archive`.

**Cause.** A listing of a directory hides staging files, but one of a bucket does not. Any name that started with a number and a dot counted
as an index, so chunk 22 seemed to exist and to be lost.

**Fix.** Only the suffixes `index`, `copy` and `rebuilt` count.

**Test.** `staging_file_in_a_copied_archive_is_not_an_index`, which fails without the fix.

**Cost.** None.
