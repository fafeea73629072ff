# A node served a batch that no member had signed

Found by a model tester of the operator's tools. A patch from another committee, with a recomputed checksum, changed "pay 100"
to "pay 999999".

## Cause

Patches were decoded like the node's own log, without verifying a signature.

## Fix

A patch from the archive counts only if its certificate verifies; otherwise the batch is fetched again. Parts are covered by
[the MAC of their index](altered_archive_index.md).

## Test

`archive::tampering::patch_with_an_invalid_signature_is_fetched_again` in the storage tests. On 7fc9b6a the certificate with the
invalid signature was served. With the fix, the test and the reproduction on real processes pass.

## Cost

One certificate verification per read of a patch; not measured.
