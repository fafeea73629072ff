# 0.7 s of 404s reordered a replay

Found by a model tester of the archive. A subscriber resumed during the outage, and a later replay showed a cancellation before
its order.

## Cause

The 404s started a rebuild, which later overwrote the intact indexes with empty ones. The cache kept the old last one, and a
replay detected gaps only within a chain.

## Fix

- A rebuild starts and writes only while the archive's ID is readable, and ends when any of its indexes is readable again.
- Its writes are create-only. If damaged objects occupy both keys, it uses a third, `.rebuilt`, because a corrupted download
  looks like a damaged object.
- The last chunk, which holds all deliveries, is written first. In ascending order, an original that returned midway would have
  left an empty chunk whose deliveries are nowhere.
- The caches' revision rises whenever a chunk changes between rebuilt and original, and a subscription then plans again.
- A replay checks the chunk boundaries, and that each batch follows its dependencies in the index.

## Test

`archive::lost_indexes::indexes_that_return_during_a_rebuild_are_not_replaced` in the storage tests. On 7fc9b6a it fails with "an
index has changed", as does `indexes_with_two_damaged_copies_are_rebuilt_beside_them`. With the fix, the test and the
reproduction on real processes pass.

## Cost

Reasoned, not measured: one index look-up per chain for each archived batch that is replayed, and a third read for a missing
index.
