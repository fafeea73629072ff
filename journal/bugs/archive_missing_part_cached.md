# One read during an outage blocked replays

Found by a model tester of the archive. After the archive had been away for 2 s, replays failed until a restart.

## Cause

A missing part was cached as an empty one.

## Fix

A failed read only makes the next reader look for a patch first; without one, it reads the part again. Forgetting the failure
entirely would download a damaged 2 MiB part for each of its patched records. A batch that no peer supplies is read again every
5 s, and stops counting as damaged once that succeeds.

## Test

`archive::outages::parts_that_return_are_readable_at_once_and_no_longer_count_as_damaged` in the storage tests. On 7fc9b6a the
replay failed after the parts were back. With the fix, the test and the reproduction on real processes pass.

## Cost

More requests while an object is missing; not measured.
