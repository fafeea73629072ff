# `openings_fill_pending_limit`: an outage left a chain closed for good

Found by a simulator seed, in which three of seven nodes acked no new batch for about a minute.

## Cause

Those nodes still recorded announcements, so each takeover had a quorum of reports, and its opening none of votes. Two siblings superseded each other's overdue openings,
and each new one had to extend the last. After eight, peers stored no more (R4). The next announcement superseded the last opening, and nothing could certify the chain again.

## Fix

An opening that this node or `f+1` voters have acked is not overdue. Every node can fetch it, and another would need the same votes. A forked or removed chain keeps
the earlier rule, because peers may be unable to vote for that branch; a seal ends such a chain.

## Test

`o5_opening_that_awaits_votes_is_not_superseded`. Without the fix, the chain grew to 18 batches in two minutes.

## What remains

Each recovery that ends during such an outage can still add one opening.
