# A damaged batch was not read from the node's own archive

Found by a model tester of the operator's tools. One flipped bit made the node serve 0 of 2,000 archived messages, until its
disk was erased.

## Cause

Only peers were asked for a patch, and readers turned to the archive only for deleted batches.

## Fix

The archiver supplies the log's patches too. A reader that may wait for the archive also reads the batch there at once, because
patches reach the disk at only about four a second.

## Test

`archive::repairs::damaged_log_batch_that_no_peer_has_is_patched_from_the_archive` in the storage tests. On 7fc9b6a nothing was
repaired within 120 simulated seconds. With the fix, the test and the reproduction on real processes pass.

## Cost

If the archive is silent as well, a read of a damaged batch waits for it instead of failing at once.
