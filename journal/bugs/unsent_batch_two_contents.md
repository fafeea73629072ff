# `unsent_batch_two_contents`: a returning node adds a second content (fixed by tokens)

Found by a model tester of the known limits. It is open.

- **How it shows.** A node signs a batch and crashes before any peer has it. Another instance of the producer certifies other content
  under that number on a sibling. The node returns, and both contents are delivered. Only the sibling's had a receipt before that.
- **Cause.** A signed batch must be resent (B1), and peers ack it whatever the firm has certified meanwhile.
- **Test.** `tests/known_bugs/scripts/unsent_batch_two_contents.py` is expected to fail.

## Why no rule for reservations closes it

Take two runs in which node A reserves a producer and then falls silent. In one it has died before signing, and in the other it has
signed a batch that is delayed. Nobody else can tell them apart. In the first, the sibling must send at some time, or a dead node blocks
the producer for good. So it also sends in the second. [Reservations](sibling_cut_two_contents.md) reduce the bug to this case: a
batch that the common peer has not acked 0.5 s after the reservation's end. A lying sibling can sign at any time.

| Option | Why it was not built |
|---|---|
| Reserve the fingerprint at a quorum before signing | It adds a round trip and a sync to every message. A dead node's number is blocked for other content, unless the peers also store the payload and a sibling adopts it. |
| Peers refuse to ack a second content | The honest chain then holds a batch that is never certified, and needs a recovery that drops it. That batch may have other producers' messages. A lying sibling could force this at will. |
| Subscribers skip the second content | Nodes deliver the two in different orders, so it would be a fork. |

## Checking again before sending

Three variants of the script ran once each on real processes:

| Variant | Contents |
|---|---|
| Node 0 is only cut off, and never restarts | Two |
| It restarts, and the batch's first transmission is discarded | Two |
| The same, but it restarts with `--restored` | One |

In the first, the batch leaves under a valid reservation and is delayed in the network. Every check by the sender would pass, so no rule for
the sender closes the bug. Only the peers could refuse that batch, which is the second option above.

In the second, a check after the restart would find the conflict. But the node cannot tell whether the batch and its own vote have left,
so signing another at that height may be an equivocation (B1). It can drop the batch only with an opening from `q` other nodes' reports
(S5), as the third variant does. Recovering after every such crash would stop the committee after a power loss of over `f` nodes.

## A failed attempt: withdrawing the batch after a restart

A prototype made a restarted node keep acking, but withhold its uncertified batches with named producers until it was current. After a conflict it
announced an incarnation, waited for `q` other nodes' reports without the batch, truncated its chain and opened. After 5 s without them, it sent the batch.
It ran in the protocol's test harness with four nodes, and was discarded.

| Case | Result |
|---|---|
| All peers respond | One content |
| One peer is down | Two contents: only `q-1` other nodes exist, and the node's own report names the batch |
| The log ends between the truncation and the opening. A liar returns the batch and falls silent. | S2 starts a recovery, which had no progress after 60 s. Two nodes were left to ack, so one liar stopped the committee. |
| A retry of the pending message after a restart without a conflict | `RECOVERING`, which fails `d1_retry_of_an_undelivered_number_is_neither_sent_again_nor_refused` |

An atomic record might close the third case, and a phase of its own the fourth. The second is inherent: the silent node may have acked the
batch, and a liar may hold a certificate with that ack and the sender's. Waiting for that node instead would let one crash block an honest chain.

## Waiting for a sender that is alive

The fix of [burst_two_contents](burst_two_contents.md) lets the sibling wait while the sender's bytes are still arriving. That closes the variant without
a fault, for a backlog of up to 10 s. A node that has crashed or is cut off sends no bytes, so those variants remain.

An application that stores each instruction before publishing it, and retries with that content, is not affected.

**Closed** by [tokens](../decisions/tokens.md), which deleted its script or test. `o5_failover_waits_for_the_handover_that_drops_the_unsent_batch` tests it.
