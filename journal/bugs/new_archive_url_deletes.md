# A new URL inherited the old archive's heights

Found by a model tester of the operator's tools. After a change to an unreachable URL, the node deleted 381 messages that no
archive had.

## Cause

Deletion used the archived heights in the log, which only rise and name no archive.

## Fix

Deletion uses the heights that the running archiver reports. It starts from the saved ones only if the URL is unchanged, so that
a restart during an outage can still free space. A new URL is accepted if it holds a copy, or if the log still has all that the
old archive had; otherwise [the binding](archive_unmounted_at_start.md) asks for `--adopt-archive`.

## Test

`archive::copies::new_url_gets_everything_that_the_log_retains_before_a_deletion` in the storage tests. On 7fc9b6a the floor
reached sequence 12 while the new archive was unreachable. With the fix, the test and the reproduction on real processes pass.

## Cost

After a change of URL, and at the first start after the upgrade, the node deletes nothing until the archive has answered.
