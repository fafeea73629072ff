# An old copy of the archive stopped uploads

Found by a model tester of the archive's fixes. With its 20 newest chunks missing, the archive got no upload again, although the
log had every batch.

## Cause

[The binding](archive_unmounted_at_start.md) waits for a rebuild of the last index, and a rebuild covers at most 16 chunks.

## Fix

If the ID matches and the log continues from the last readable index, the node uploads the rest again as a new generation. The
missing numbers stay unused.

## Test

`archive::copies::old_copy_of_the_archive_is_completed_from_the_log` in the storage tests fails without the fix and passes with
it.

## Cost

After a later disk loss, the unused numbers need `--adopt-archive`.
