# `retired_opening_blocks_voter`: an absent voter never publishes again

Found by reading M8 ([checks of keys and sending](../measurements/checks-of-keys-and-sending.md)), and confirmed with four replicas.

## Cause

After a crash (B12), a node logs and acks its opening, and fails again before a peer has it. The firms change the committee, and retire that epoch with the node as absent. When it returns, its peers ignore the
opening for its retired reports. The node keeps it as its tip, and stays in the phase `Settling`. With another change in place of the retirement, the same schedule passes.

The rule that an acked opening is not overdue (O5) is not the cause: the test also fails without it. Any later opening would extend the ignored one.

By reading, no peer can cover that node's acks either, so it counts as a fault for recoveries and entries. The same holds for an absent voter that has acked another chain's opening.

A liar can give such an opening to a learner too. After that node's promotion, no entry that needed its final ack ended.

## Fix

The common cause was that a retirement made an opening invalid for the nodes that lacked it, and left it valid for those that had it. A node now drops it with the succession.
[Retirement](../decisions/retirement.md#openings) has the options and the model.

## Tests

`m8_absent_voter_with_a_retired_opening_publishes`, with and without a restart, and `m8_learner_with_a_retired_opening_blocks_no_entry_after_its_promotion` failed before the fix.
So did three tests of its single clauses, and `s5_opening_needs_reports_of_its_own_epoch`.
