# A retry gave up after 512 indexes

Found by a model tester of the operator's tools. After about 350,000 producers, a retry of an archived message got
`TOO_OLD_TO_COMPARE` without any fault.

## Cause

Filters of more than 4,096 producers have false positives, and the search took its read limit for "not found".

## Fix

The limit is removed.

## Test

`archive::repairs::retry_is_found_behind_more_than_512_filters_that_match` in the storage tests. On 7fc9b6a it found 0 of 3
receipts. With the fix, the test and the reproduction on real processes pass.

## Cost

Reasoned, not measured: the reads of one search grow with the number of producers. It holds one of the 24 archive permits
meanwhile, even if its call is cancelled.
