# `recovery_forgets_conflicts`: a snapshot resets the count of conflicts (open)

Found by a model tester of the operator's tools.

## How it showed

After a recovery from a snapshot, a node showed both contents of 10 numbers and counted no conflict.

## Cause

Only deliveries add to `conflict_count`, and a snapshot does not carry it.

## Fix

None was built. The chain that is charged depends on the order of delivery, so only a count per firm can be attested. Peers would
have to derive it for any position, from outlines that do not record conflicts. That changes the formats of the base and of
outline files.

## Test

The tester's script shows it.

## Cost

None.
