# `backup_history_unreadable`: a restored backup served none of its messages

Found by the model testers of storage and of the operator's tools.

## How it showed

The peers had deleted what followed the backup, so the restored node took a snapshot. It then answered `OUT_OF_RANGE` for all
1,000 messages in its log.

## Cause

Every cursor had to cover the snapshot's position, because copies among the skipped messages are not linked.

## Fix

That reason does not apply to a cursor within what the log had delivered before the skip. It is served up to the gap, where the
read fails. `--from earliest` still starts after the gap. A node with an archive reads that history from there.

## Test

`g5_log_before_a_snapshot_is_served_up_to_the_gap` failed before the fix, and passes. The tester's script, which failed on the
last release, passes on real processes.

## Cost

Refusing a cursor below a snapshot may read one index (reasoned).
