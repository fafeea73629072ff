# `opening_exceeds_pending_limit`: peers had no space for a recovered node's opening

Found by a model tester of the core protocol.

## How it showed

A node sent 24 MB that one peer acked, and lost its disk. Two peers with budgets of 80 MiB never stored its opening, so the chain
stopped with an undelivered receipt. A batch with many requirements did the same at any budget.

## Cause

Only the opening can certify superseded batches, but both were subject to byte limits that only a delivery lowers. Nothing related
the window to the smallest valid budget.

## Fix

- An opening whose ancestors are all acked is exempt from those limits, for storing and for fetching.
- Superseded batches may fill 18/32 of the capacity at every node, a window per chain.
- The window is at most 15/32 of the smallest valid budget, divided by `f`.

The first attempt took 20/32, which leaves the default window unchanged. The test showed that G6 then refuses the batches, and an
exemption from G6 would let a liar flood through repeated recoveries. Raising the minimum budget instead would refuse
configurations that work today.

## Test

`s5_smallest_budget_has_space_for_every_superseded_batch_that_a_peer_acks` acked 8 of 41 batches before the fix.
`s5_opening_is_stored_although_its_parent_outweighs_the_pending_limit` failed too. Both pass. The tester's script, which failed on
the last release, passes on real processes. So does its variant with requirements.

## Cost

By computation, the default window falls from 32 MiB to 31.9 at 4 nodes, 25.5 at 16 and 24.3 at 64. That bounds one sender's rate
over long round trips. Small `range_bytes` lower it further. A liar that announces a recovery can occupy a window on every node.
None of this was measured.
