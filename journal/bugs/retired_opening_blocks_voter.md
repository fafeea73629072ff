# `retired_opening_blocks_voter`: an absent voter never publishes again (open)

Found by reading M8 ([checks of keys and sending](../measurements/checks-of-keys-and-sending.md)), and confirmed with four replicas.

## Cause

After a crash (B12), a node logs and acks its opening, and fails again before a peer has it. The firms change the committee, and retire that epoch with the node as absent. When it returns, its peers ignore the
opening for its retired reports. The node keeps it as its tip, and stays in the phase `Settling`. With another change in place of the retirement, the same schedule passes.

The rule that an acked opening is not overdue (O5) is not the cause: the test also fails without it. Any later opening would extend the ignored one.

By reading, no peer can cover that node's acks either, so it counts as a fault for recoveries and entries. The same holds for an absent voter that has acked another chain's opening.

## Not fixed

A start with `--restored` ends it, because a recovery drops the node's own uncertified batches (S3). A fix would drop such an opening once the node has caught up, or halt as for a removed key's statement.

## Tests

`m8_absent_voter_with_a_retired_opening_publishes` is expected to fail, and `m8_absent_voter_with_a_retired_opening_publishes_after_a_recovery` passes.
