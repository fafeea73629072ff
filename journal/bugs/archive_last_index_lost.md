# Losing the newest indexes hid the whole archive

Found by a model tester of the operator's tools. With the newest four indexes removed, the node served 0 of 1,000 messages and
reported no error.

## Cause

The layout ended at the last listed index, so the node began a new generation after a gap.

## Fix

With [the binding](archive_unmounted_at_start.md) the node knows the end, and rebuilds those indexes from its log and its
peers. Until then it reports an error, and neither uploads nor deletes.

## Test

`archive::lost_indexes::newest_indexes_that_are_lost_at_a_start_are_rebuilt` in the storage tests. On 7fc9b6a the replay failed with
"deleted". With the fix, the test and the reproduction on real processes pass.

## Cost

If no rebuild is possible, the operator must restore the objects or adopt the archive. If the disk is lost together with the
newest indexes, nothing records that they existed; the node then continues after a gap.
