# Bug: recovery_waits_for_waiting_consumer

Found by a model tester of the core.

**Symptom.** A node on an empty disk was still recovering and full after 40 s, held by its running consumer. Nothing is lost.

**Cause.** The new disk delivers early a message that the consumer lacks. That message holds everything after it in the log, so the disk
fills before the node reaches the consumer's cursor. D3 serves a cursor only once the node has reached it, so the consumer cannot commit.

**First attempt.** Serve a cursor that is ahead of the node where no copy can be hidden behind it. The storage property test of that passed, but
its gRPC test timed out on an overloaded machine, and the script was not run against it. By reading, it does not help if the late message is
from a sibling of the busy sender, or if the consumer commits only after its next message. It was not kept.

**Fix.** The order of delivery was the cause, so rule G7 changes that and leaves D3 alone. Peers return the node's own signed release, which
is causally closed and which every consumer had passed. The node delivers that first. All of it is released at the consumer's first commit,
however late. The lost disk had held the rest, up to the consumer's cursor, so an equal budget holds it again.

| Rejected, by reasoning | Why |
|---|---|
| Order by the consumer's cursor | The consumer may connect after the delivery, and its cursor need not be causally closed. |
| Order by the release that `f+1` peers claim | With a liar's claim, that is not causally closed either. |
| Skip to the former release once the disk is full | No space is left for the rest, and the skip gives up history. |

**Tests.** `g7_recovery_reaches_the_cursor_of_a_consumer_that_lacks_a_concurrent_message` has a sibling's message, a late consumer and restarts.
Two `g7_` tests of the protocol cover the exceptions. `g4_disk_loss_ends_every_abandonment` now also sends offers; its assertions are unchanged.

**Cost** (reasoned). Such a recovery delivers about 1 s later, and nothing while fewer than `q-1` peers respond. B9 showed nothing then anyway.
A budget below what the consumers had left uncommitted on the lost disk can still fill, and must be raised.
