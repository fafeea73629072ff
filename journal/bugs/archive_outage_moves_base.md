# 3 s of 404s blocked a later recovery

Found by a model tester of disk and archive faults. A node with an empty disk served 0 of 42,500 unread messages, because two
peers no longer attested its position.

## Cause

The archiver took one failed read for a loss, and maintenance replaced the base with the checkpoint.

## Fix

The task is repeated every 5 s. It gives up only after 120 attempts during which the archive's ID was readable and no repair
succeeded. Never giving up would leave a node with one lost object unable to attest anything.

## Test

`archive::repairs::base_does_not_pass_a_consumers_backlog_while_its_chunks_are_missing` in the storage tests. On 7fc9b6a the
node no longer attested the consumer's position. With the fix, the test and the reproduction on real processes pass.

## Cost

After a real loss, the base moves 10 minutes later.
