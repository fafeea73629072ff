# `restore_revives_node_abandonment`: a restore abandoned a reinstated node again

Found by a model tester of disk faults.

## How it showed

Three peers were restored one at a time from backups in which node 3 was abandoned. After a later absence it delivered 3 of 6,003
messages.

## Cause

That of [`restore_revives_abandonment`](restore_revives_abandonment.md).

## Fix

The same: `DiskLoss` ends every abandonment.

## Test

`g4_disk_loss_ends_every_abandonment` failed before the fix, and passes. The tester's script, which failed on the last release,
passes on real processes.

## Cost

The same.
