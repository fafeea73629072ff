# Repairing damaged data

## Problem

S1 says that lost payloads are fetched again and lost signing state triggers recovery. The log mixes both, and a proof is a
set of references to this node's own selection of acks.

## Options

| Option | Result |
|---|---|
| Rewrite the record in place | Works for a batch. No peer has the bytes of a damaged ack or quorum record, and a peer's certificate does not fit in their place. |
| Treat all damage as a disk loss | Simple, but one flipped bit in old data then uses one of the f faults and downloads the whole log. |
| A patch per delivery: the batch and a certificate | Chosen. It verifies itself, needs only the existing fetch requests, and serves the log and the archive alike. It is looked up only after a read has failed, so intact reads pay nothing. |

The cost is space: one damaged ack makes a patch for every batch whose proof used it. Patches are deleted with their segment.

The scrub walks deliveries and not files, so it ignores records that nothing refers to, and it knows which batch to request
without trusting a damaged header. The archive's upload is the same walk.

## Where recovery starts instead

Replay cannot skip a record, since each is applied to the state that its predecessors produce, and it needs a batch's body
for its fingerprints. So damage after the checkpoint, even in a payload, ends the log there and marks a loss. Damage before
the checkpoint, even a missing segment, costs no signing state, because the index has a second copy of the delivery records.

Appending the mark after truncating would leave a window in which a crash hides the loss, and a record cannot be appended
before it. An empty marker file brackets both steps.

A node's own uncertified batch has no patch, because possibly no peer has it. The scrub reads the lowest one, and damage stops the
node, so that its next start recovers. Continuing would leave a node that reports itself ready and can never publish.
