# An index that was lost for good blocked a retry forever

Found by a model tester of the archive's fixes. The retry stayed unavailable, also after `--adopt-archive`.

## Cause

[An unreadable index is no longer skipped](archive_absent_retry_too_old.md), and nothing could declare its loss final.

## Fix

An adoption lists the missing indexes and records them in the layout. A search skips those while they stay missing. A replay
still cannot pass one.

## Test

`archive::lost_indexes::retry_gets_a_final_answer_once_the_loss_of_its_index_is_adopted` in the storage tests fails without the fix
and passes with it.

## Cost

An adoption needs one listing per 1,000 chunks.
