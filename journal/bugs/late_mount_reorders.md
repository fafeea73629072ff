# A late mount showed a cancellation without its order

Found by a model tester of the operator's tools. The volume appeared 2 s after the start, and a replay then began with the
cancellation.

## Cause

The node wrote a second chunk 1 into the mount point and cached it by number. A replay did not check that one chunk continues
the other.

## Fix

With [the binding](archive_unmounted_at_start.md), nothing is written there. Parts are cached by hash, and indexes by a
revision that rises when the ID changes. A replay fails unless its cursor covers the start of each chunk and the end of the
previous one.

## Test

`archive::outages::bare_mount_point_gets_no_object_and_the_log_is_kept` in the storage tests. It fails on 7fc9b6a.
`mix_of_rebuilt_and_restored_indexes_is_complete_or_an_error` failed until the check of the chunk boundaries was added. With the
fix, the test and the reproduction on real processes pass.

## Cost

That of the binding.
