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

## The bounded wait

It was built after all, because a witness that is running can lose the race against the first `q-1` responses: it may be distant, or
wait 400 ms before it dials again. A node now waits 2 s more for the other peers, times the period factor of a large committee,
unless it recovers anyway. `s2_node_waits_for_a_slow_witness_of_its_old_disk` shows an equivocation without the wait.

Cost: while a peer is down, every start refuses publishes and signs no ack for 2 s longer.

The rest cannot be closed among peers. Take two runs in which one peer never responds. In the first, the disk is intact and that
peer has crashed, which is one fault, so the node must sign in the end. In the second, the disk is old, that peer is the only honest
witness, and the other `f` witnesses deny it. The node's disk and every frame that it receives are equal in both runs, so it
signs in the second too. The tester's script is that second run, and still fails.
With `--two-disks` it still forks too, and both honest nodes now hold evidence.
