# Bug: restore_leaves_partial_copy

Found by a model that read the fix of [`restore_runbook_no_space`](restore_runbook_no_space.md).

**Symptom.** After a failed `cp`, the runbook's restore left `$DATA_DIRECTORY.partial` on the data volume. If that had filled the volume, the node
had no space for its recovery from an empty directory.

**Cause.** Only the next restore removed the copy.

**Fix.** The runbook removes it before the start, whichever step has failed. It also creates `environment` first, so its last command succeeds.

**Test.** `failed_copy_of_a_backup_leaves_the_volume_empty` runs the commands with a failing `cp`. The old commands left the copy in a shell with
that mock; the test itself was not run against them.

**Cost.** None.
