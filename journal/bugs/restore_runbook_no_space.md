# `restore_runbook_no_space`: the runbook's restore did not fit the volume

Found by a model tester of the operator's tools.

## How it showed

At the default budget, `cp` failed with ENOSPC beside the old directory, and the node started on the partial copy.

## Cause

The runbook kept both directories on the data volume, and continued after an error. The document was the bug.

## Fix

It moves the old directory beside the backup, copies under a temporary name, and renames only after every step has succeeded.
Moved directories get a timestamp, and an `environment` file without a final newline no longer swallows `--restored`.

## Test

`backup_is_restored` runs the commands. The full volume needs a private mount, so only the script shows it. The tester's script,
which failed on the last release, passes on real processes.

## Cost

The backup's volume needs space for the old directory.
