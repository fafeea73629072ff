# An index that was missing during one upload hid its producers

Found by a model tester of disk and archive faults. Every message replayed after the index was back, but a retry got
`TOO_OLD_TO_COMPARE` for good.

## Cause

A chunk's filter merges those of earlier chunks and is never rewritten. The merge skipped an unreadable one.

## Fix

The filter then matches everything. Filters that an earlier release has already written this way stay as they are.

## Test

`archive::outages::filter_that_is_written_during_an_outage_hides_no_producer` in the storage tests. On 7fc9b6a the retry found
no receipt. With the fix, the test and the reproduction on real processes pass.

## Cost

A search reads the children of that chunk and of its ancestors, a logarithmic number of each; not measured.
