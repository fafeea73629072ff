# `full_node_misses_entry`: a liar can take the space that an entry needs

Open. Found by a model that reviewed the [changes on full disks](../decisions/membership.md#changes-on-full-disks).

A node whose epoch has ended stores batches down to 2/32 of its capacity, and is exempt from shares (G6). That applies to every batch, also to one that no final ack reports.
A liar that sends first therefore uses up the space, and the full node cannot store the tips that its entry (M6) must cover. It stays in the ended epoch until space is freed. Nothing is lost.

Before that rule, such a node could not enter even without a liar.

`m6_liar_cannot_take_the_space_that_an_entry_needs` is expected to fail. It was not run on real processes.

Admitting only batches that `f+1` final acks report would stop this liar, but an entry may also need a tip that only one honest peer has acked. No fix was attempted.
