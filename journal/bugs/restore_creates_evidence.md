# `restore_creates_evidence`: a declared restore made an honest node an equivocator

Found by a model tester of the operator's tools.

## How it showed

A copy of a running node had an own batch that was written, but neither synced nor sent. A power loss discarded it, and the node
signed another. After a restore of the copy, every peer held evidence.

## Cause

A recovering node kept the uncertified batches of its own chain, sent them, and compared them with those of its peers.

## Fix

It truncates its chain to the certified height, at the start and when S2 reveals a loss. An empty disk lacks those batches too, so
the argument of S4 is unchanged. The truncation is a record of its own: as an effect of `DiskLoss` it would break the replay of
older logs, whose later records refer to those batches.

Without `--restored`, the node still sends them before S2 has answered. An undeclared old disk counts as a fault.

## Test

`s3_unsent_batch_of_a_backup_is_no_evidence` found evidence before the fix, and none after it. The tester's script, which failed
on the last release, passes on real processes.

## Cost

Up to a window of batches is fetched again (reasoned).
