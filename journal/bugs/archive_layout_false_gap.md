# 404s at a start made the archive count as deleted

Found by a model tester of disk and archive faults. The listing worked and the index reads did not; until a restart, replays
failed with "deleted".

## Cause

The layout omitted unreadable indexes, and was cached.

## Fix

The layout comes from [the binding](archive_unmounted_at_start.md). Where it must be read from the archive, an unreadable
index is an error, and so is a listing that disagrees with a read. The one exception is a damaged index without a copy: the copy
is written only after the index is verified, so that upload never counted.

## Test

`archive::outages::indexes_that_are_unreadable_at_a_start_do_not_count_as_deleted` in the storage tests. On 7fc9b6a the earliest
cursor moved to sequence 60, as it did in `fault_while_a_new_disk_opens_the_archive_hides_no_history`. With the fix, the test
and the reproduction on real processes pass.

## Cost

After an upgrade or a disk loss, an archive that has lost the last index of a generation needs `--adopt-archive`.
