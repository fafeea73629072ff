# `until_reorder`: a bounded read showed a cancellation before its order

Found by the model testers of the clients and of recorded histories.

## How it showed

After one failover an order had two copies. `subscribe` at node 0 printed a cursor with the cancellation's line, and
`subscribe --until` with that cursor at node 1 printed the cancellation and then the order.

## Cause

1. The client passed hidden messages only after a response's last message. A line's cursor could therefore cover the
   cancellation without the hidden copy that it depends on.
2. A node that had delivered that copy first skipped it as beyond the end, and showed the other copy at its own, later position.

## Fix

The client's cursor now passes each batch in stream order. Stored cursors still omit copies, and a faulty sender's header can omit
what its messages require, so the node is fixed too (`reader/bounded_order.rs`).

Once a read has passed a message beyond its end, it looks up the *late copies*: duplicates within the end whose originals are
not. While one is outstanding, each batch is checked against its header and its requirements. A blocked batch waits while the
next unblocked batch of any chain is shown. Showing a batch blocks no other, so this finds an order if there is one. It needs no
queue, and the subscriber's cursor resumes on any node.

Rejected on paper:

- **Show the first local copy.** The subscriber's cursor would pass earlier messages of that chain, and lose them on resuming.
- **Extend the end over hidden copies.** That fails if a filtered message precedes the copy, and for a faulty header.
- **Queue batches until each sibling's chain has passed them.** One absent sibling makes the queue unbounded.

## Tests

`cargo test --test storage bounded_reads` checks a naive model over 200 seeded histories with up to three copies, a faulty sender,
five delivery orders, random cursors and changes of node, from the cache, the log and the archive. All three tests failed before.
Filters are applied above the store, and only the gRPC tests combine one with an end. The client's test is
`cursor_of_a_message_covers_the_hidden_batches_before_it_in_its_response`, which also failed before.

## Cost

Reasoned, not measured. A read without an end is unchanged, and so is any read if no firm has two nodes.

- A read that has passed its end on one chain waits, with `waiting_for`, until the node has delivered the end on that chain's
  siblings. Batches of the awaited chain itself are shown meanwhile.
- A constructed cursor can cover copies that have no causal order. It gets `INVALID_ARGUMENT`.
