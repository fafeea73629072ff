# `recovery_exceeds_quota`: superseded batches blocked the recovery of a small node

Found by a model tester of the known limits.

## How it showed

A stopped sender had 28 MB at one peer. A node with a valid budget of 32 MiB could not store them, and never finished its
recovery.

## Cause

That of [`opening_exceeds_pending_limit`](opening_exceeds_pending_limit.md).

## Fix

The same: no node acks more of `f` chains than the smallest valid budget holds.

## Test

`s5_smallest_budget_has_space_for_every_superseded_batch_that_a_peer_acks` failed before the fix, and passes. The tester's script,
which failed on the last release, passes on real processes.

## Cost

The same.
