# `restore_runs_inside_backup`: a node ran inside its backup

Found by a model tester of the operator's tools.

## How it showed

With a symbolic link as the backup directory, the restored node modified and deleted the files of the backup.

## Cause

The runbook's `cp -a` copied the link itself.

## Fix

The runbook resolves the path first.

## Test

`backup_is_restored` now restores through a link. The tester's script, which failed on the last release, passes on real processes.

## Cost

None.
