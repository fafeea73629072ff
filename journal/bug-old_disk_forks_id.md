# `old_disk_forks_id`: an old disk beside `f` faults forks a message ID (open)

Found by a model tester of the known limits.

## How it showed

A node restarted from an old disk without `--restored`, while the only honest witness was down and another node lied or had an old
disk too. Two honest nodes delivered different contents under one ID, and nobody had evidence.

## Cause

The `q-1` responders of S2 and the `q-1` other signers of a certificate share only `f` nodes.

## Fix

Only the silence is fixed. A node now also compares its delivered tip with its peers', and fetches the other branch, so such a
fork yields evidence.

The fork itself takes `f+1` faults, and no rule among peers prevents it. The node sees exactly what an intact node sees while one
peer is down, and that one must resume, or no restart would succeed during an absence. A bounded wait for all peers was not built:
it delays every restart during an absence, and does not help while the witness is down. A monotonic counter outside the volume
would close it. `--restored` does today.

## Test

`b7_fork_between_two_delivered_branches_yields_evidence` failed before the change, and passes. The tester's script was not run again.

## Cost

Every fourth failed fetch asks for one more batch.
