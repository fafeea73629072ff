# One flipped bit stopped a new archive, and then publishing

Found by a model tester of the operator's tools. An archive was added to a node with an old damaged batch that its peers had
deleted. Publishing stopped after 23,895 of 50,000 messages.

## Cause

The upload waited for a patch that nobody could supply.

## Fix

Once every peer was asked, a batch that the node had already released is listed in its chunk without its records. It stays
queued for repair. Starting a generation after it was rejected: that gap would be final, even if a peer with an archive returns
later. An unreleased batch still holds the upload, because peers retain it for this node.

## Test

`archive::repairs::new_archive_passes_a_damaged_batch_that_no_peer_has` in the storage tests. On 7fc9b6a nothing was deleted
within 120 simulated seconds. With the fix, the test and the reproduction on real processes pass.

## Cost

Reads of that one batch stay unavailable, as they were in the log.
