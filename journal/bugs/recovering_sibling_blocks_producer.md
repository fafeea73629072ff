# `recovering_sibling_blocks_producer`: an unopened recovery blocked a producer for good

Predicted by the model that fixed [superseded_batch_two_contents](superseded_batch_two_contents.md), and shown by a model tester of that fix.

- **How it showed.** A node announced a recovery with an uncertified batch, and stayed away. Its sibling refused that batch's producers
  until the node returned. In simulator seed 205, a liar did so with seven acked batches. All three honest siblings still refused the
  producer with `NumberUnconfirmed` 600 s later.
- **Cause.** Only the node's opening could certify or drop the batch, so its numbers stayed taken.
- **Fix.** When a publish needs such a producer, the sibling reads the batch from its log and sends copies of that producer's messages,
  and of those that they require (`publish/republisher.rs`). The client's retry is then compared as usual, and a later opening adds only
  duplicates (D3). A check names the superseded tips that the sibling has acked, and a peer omits its undelivered numbers only if its own
  tip is no higher. Delivered numbers always count, so no copy follows another content's receipt (B9).
- **Tests.** `d6_sibling_that_never_opens_its_incarnation_blocks_no_producer` and seed 205 failed before. Four more `d6_` tests cover
  a sibling that lacks the batch, a lagging one, a dropped batch, and an opening that only the sibling receives.
- **Cost.** `NumberCheck::Request` has one more field. An honest node can sign a copy of what a lying sibling has made up, which that
  sibling could have had certified by itself. The simulator allows exactly these copies.

| Option | Why it was not built |
|---|---|
| Void the batch | A liar or a lost disk may hold its certificate, so every opening must extend it (S5). |
| Resend the votes from before the announcement | Fewer than `q` may exist. |
| Count reports as votes | An opening from earlier reports may drop the batch, and released clients reject such a certificate. |
| Admit only equal content | A liar's content, or an instance that lacks the original, would still block the producer. |

## A forked chain

A forked batch still does not count under D6, and a closing batch (S6) certifies its ancestors. So it can add a second content to a number
that a sibling has reused, as a withheld certificate can. That takes an equivocation, which P6 excludes as a lie. Copies would not
close it: a node stores one branch, and the closing batch may extend the other. This is from reading the code.

## With takeovers

A sibling's handover now certifies or drops the superseded batches, and the copies are gone ([takeovers](../decisions/takeovers.md)).
