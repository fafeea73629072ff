# An empty disk, or an archive without chunks, still accepted a bare mount point

Found by a model tester of the archive's fixes. The node wrote a second archive there, and later served 500 or 0 of 1,300
messages.

## Cause

An empty disk expected nothing, and a layout without chunks was not checked.

## Fix

After a disk loss, an empty archive is refused if the recovery needs a snapshot. Without a snapshot the peers still have
everything, so the new archive is complete. Before the first chunk, the ID or the committee file must exist.

## Test

`archive::outages::new_disk_does_not_take_a_bare_mount_point_for_its_archive` in the storage tests fails without the fix and
passes with it. So does `unmount_before_the_first_chunk_starts_no_second_archive`.

## Cost

Losing the disk and the archive together needs `--adopt-archive`.
