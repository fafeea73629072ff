# A silent archive delayed the read of a batch that peers had repaired

Found by a model tester of the archive's fixes. A replay stopped at a damaged log batch for over 45 s.

## Cause

[The reader turned to the archive](log_damage_ignores_archive.md) at once, and waited for its timeouts.

## Fix

A reader does so only if the archive has supplied a patch for the log since its last error.

## Test

`archive::repairs::reader_of_damaged_batches_waits_only_for_an_archive_that_has_supplied_a_patch` in the storage tests fails
without the fix and passes with it.

## Cost

The first read of a damaged batch fails, and the client repeats it.
