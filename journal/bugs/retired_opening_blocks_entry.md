# `retired_opening_blocks_entry`: one liar could stop the committee at a retirement

Found by reading M8 ([checks of keys and sending](../measurements/checks-of-keys-and-sending.md)), and confirmed with four replicas. It needs no removed key.

## Cause

A liar collects the reports for an opening of its own chain, and withholds it until a later epoch is retired. It then sends it to one voter that has said that it is ready, and lacks the succession.
That voter acks it. The others have the succession, so they ignore it for its retired reports, and cannot cover that voter's final ack (M6). While the liar is silent, they never enter the next epoch.

A removed key's statements were refused from the approval on, for exactly this reason. Reports of earlier epochs were refused only from the succession on. The model has no openings.

## Fix

Both start with the approval. A voter is not ready while it stores an opening, which it could ack later, and it checks a buffered one again before it stores it.

The price: an opening with an earlier epoch's reports that is still uncertified at the approval keeps its holders from being ready, and its chain closed. `committee status` names them. Any other approved change
ends that, and the firms can then retire again. Refusing only from a node's own acceptance on would not be safe, because the liar and the two others can decide without that node.

## Tests

`m8_opening_that_reaches_one_ready_voter_blocks_no_entry`, in which the nodes stayed in epochs 1, 1 and 2 for 60 s without the fix, and `m8_opening_that_was_buffered_before_the_approval_is_not_stored`.

With the fix, 327 simulator seeds passed, of which 39 retired epochs. No simulated liar withholds an opening that long.
