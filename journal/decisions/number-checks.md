# One content per producer number

## Problem

A node judged a producer's number by what it had delivered. Node 0 of a firm was stopped, node 1 certified 100,000 messages and then
`payments` 1 to 3, and node 0, started again, certified other content as `payments` 2. Every firm received both. No node was faulty,
and the second publish began long after the first receipt.

## Options

| Option | Verdict |
|---|---|
| Refuse while the node lags | Any threshold leaves a window, and a node that is cut off does not know that it lags. |
| Ackers reject the second content | An honest chain would then hold a batch that is never certified. Two concurrent batches could block two chains. |
| Learn the siblings' newest headers, and deliver up to them | A lagging node could not publish for any producer. A sibling that signs a header and dies before it sends the body blocks its firm. |
| Ask about the producer before every message | Exact without a clock, but it adds a round trip between regions to every message. |
| Ask about the producer once per stream | A stream that stays open on a paused node still sends the second content. |
| **That, then a lease, and a delayed receipt when the producer changes node** | Chosen: rules D6 and D7. |

Only the last was built. It let siblings race, so the lease is now part of an [exclusive reservation](../bugs/sibling_cut_two_contents.md),
which the new node does wait out before it sends.

## Details

A response is an unsigned number. The check counts the responses that are *below* the stream's number and ignores the others, so a false high
claim equals silence, and needs no proof. Peers report what they have acked, not what they have stored: a batch that one honest node has acked is
fetched by all (R1), so a dead sibling's uncertified batch completes, and the publish becomes a comparison.

The lease could have been waited out before the new node *sends*. That would delay deliveries by 1 s at every failover. Delaying only the
receipt keeps the promise, which starts at the receipt. The first design recorded handovers as batches were delivered, and lost them in a
restart. Deciding from the producer's highest number on each sibling's chain, when the receipt is issued, needs no state.

## Costs

- A stream's first message waits for one round trip to the siblings or to a quorum, whichever is shorter. Unnamed producers and firms with one node pay nothing.
- Three requests a second to each sibling, per 64 open streams; to every peer while a sibling is silent.
- The first receipts after a failover from a dead node take 1 s longer.

## What cannot be closed

Suppose that a sender announces a new incarnation, and one honest peer reports an acked, undelivered batch of the old one. That batch may have
a receipt, or may never be certified, and with `f` silent peers the two cases look the same. Waiting would let a faulty sibling block the producer
for good, so such a batch counts only once delivered, as in S5. Peers normally deliver within a round trip of the receipt, long before a node can lose its disk and restart.
