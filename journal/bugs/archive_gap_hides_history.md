# One gap hid everything archived before it

Found by a model tester of the operator's tools. After `--rejoin`, `subscribe --until` and `digest` failed with `OUT_OF_RANGE`
for 1,000 intact archived messages.

## Cause

A replay required generations without a gap up to the log's floor, whatever its end.

## Fix

If the floor is out of reach, a replay aims at the end of a generation, and fails only on reaching the gap. Its cursor must not
cover a message in the gap, because the copies of that message are unknown.

## Test

`archive::lost_indexes::history_before_a_gap_is_served_up_to_the_gap` in the storage tests. It still failed with "deleted" after the
change to the plan alone, because a subscription that had reached its end chose a further source. With the fix, the test and the
reproduction on real processes pass.

## Cost

None.
