# A retry got `TOO_OLD_TO_COMPARE` during an outage

Found by a model tester of the archive. With the archive away for 3 s, a producer stopped with that final refusal.

## Cause

The search skipped an unreadable index, and reported "not found".

## Fix

A search that has skipped an index of the layout and finds nothing fails, which the client sees as `UNAVAILABLE`. It also starts
the rebuild.

## Test

`archive::lost_indexes::retry_is_unavailable_while_its_index_is_missing_and_succeeds_afterwards` in the storage tests. On 7fc9b6a it
got `TooOldToCompare`. With the fix, the test and the reproduction on real processes pass.

## Cost

While an index stays lost, a retry that it might answer stays unavailable.
