# `recovery_blames_healthy_node`: a recovered node blamed a healthy one

Found by a model tester of the operator's tools.

## How it showed

After a snapshot, `status` said that a ready node of an idle firm sends no batch, until that firm published again.

## Cause

A skip assumed a message in its last batch. The sibling has no reason to answer an empty one.

## Fix

It assumes that only if the batch has a message, or if the chain is of the node's own firm and has ever had one: a sibling must
answer a message that it cannot see. In a firm of three or more nodes, a recovered node can therefore still blame a sibling until
the firm publishes. An exact answer needs a new field in snapshots.

## Test

`d4_snapshot_of_an_idle_firm_blames_none_of_its_nodes` showed the warning before the fix, and none after it. The tester's script,
which failed on the last release, passes on real processes.

## Cost

If a skipped chain ends in an empty batch, a true warning waits for that chain's next message.

## Firms of three or more

The assumption only makes a node send an empty batch, and a recovery ends with an opening that depends on the skipped batches
anyway. So a recovering node no longer makes it, which needs no new field. `d4_snapshot_blames_no_sibling_in_a_firm_of_three` shows this.
After `--rejoin` the assumption remains, and the warning ignores it while the chain ends in that empty batch
(`d4_rejoin_blames_no_sibling_in_a_firm_of_three`).
