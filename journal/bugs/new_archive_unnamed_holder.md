# A node that a new archive filled named no holder

Found by a model tester of the operator's tools. `retention_holders` was empty on a full node, so no retention alert fired.

## Cause

Local holders were listed only for unreleased data. An archive that is added later also holds what was released before it.

## Fix

The archive is a holder whenever its verified heights do not cover the released part of what the node waits for.

## Test

`archive::repairs::new_archive_is_the_holder_of_what_was_released_before_it` in the storage tests. On 7fc9b6a the holders lacked
the archive. Three earlier versions of the test, which ran a cluster that was not full, passed without the fix. With the fix,
the test and the reproduction on real processes pass.

## Cost

None.
