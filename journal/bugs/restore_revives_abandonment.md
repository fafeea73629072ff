# `restore_revives_abandonment`: a restore abandoned a consumer again

Found by the model testers of storage and of the operator's tools.

## How it showed

A backup was taken while a consumer was abandoned. The consumer caught up and held 1,500 messages. After the restore, all four
nodes deleted 1,176 of them.

## Cause

`Record::DiskLoss` only marked the node as recovering. The record that had ended the abandonment was among the lost ones.

## Fix

Applying `DiskLoss` ends every abandonment, as an empty disk does. That covers a declared restore, a detected old disk and a log
that is truncated at damage. An abandonment during the recovery survives restarts.

The other records, read for whether an old value permits a deletion or a signature:

- Commits and the producers' expiry only rise, so an old value holds more.
- Consumer and archive declarations are written again from the configuration at each start.
- The manifest's stable heights [fall again](reinstate_does_not_hold.md) once the abandonment has ended.
- Own uncertified batches are [dropped](restore_creates_evidence.md).

## Test

`g4_disk_loss_ends_every_abandonment` released two unread batches before the fix, and none after it. The tester's script, which
failed on the last release, passes on real processes.

## Cost

The operator repeats `retention abandon` after a restore or a truncated log. Until then the node can fill.
