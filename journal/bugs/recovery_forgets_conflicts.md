# `recovery_forgets_conflicts`: a snapshot resets the count of conflicts

Found by a model tester of the operator's tools.

## How it showed

After a recovery from a snapshot, a node showed both contents of 10 numbers and counted no conflict.

## Cause

Only deliveries add to `conflict_count`, and a snapshot does not carry it.

## Fix

The count is not part of a snapshot. The chain that is charged depends on the order of delivery, so only a count per firm can be attested. Peers would
have to derive it for any position, from outlines that do not record conflicts. That changes the formats of the base and of
outline files.

Instead, a peer that has counted a conflict adds its counts and delivered heights to each response of S2. A firm's total rises with
those heights, so it is a lower bound for a node that has reached them. The node raises its own total to what `f+1` such peers state,
with a record in its log.

A conflict between the response and the snapshot's position, or between the response and its adoption, is counted only after the next
connection. The adopted ones are all charged to one chain of the firm.

## Test

`d3_node_adopts_the_conflicts_that_it_has_skipped`. The tester's script passes on real processes, with conflicts that the last
release has created.

## Cost

One new peer message and one new record, both only after a conflict.
