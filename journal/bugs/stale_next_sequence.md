# `stale_next_sequence`: `producer show` named a used number as free

Found by a model's review of [stale_expected_sequence](stale_expected_sequence.md).

- **Cause.** `NEXT` was one above the node's own highest number, however far the node lagged.
- **Fix.** `GetProducer` waits up to 2 s until the node has delivered what a quorum had after the request (C1), and only then sets the
  new `next_sequence`. The check of D6 would not do, because the call also answers for other firms.
- **Test.** The command-line test of a blocked batch in `monitoring.rs` expects `unconfirmed` from a node without a quorum.
- **Cost.** Reasoned: the call takes up to 500 ms and a round trip, and 2 s without a quorum.

## The ledger's publisher

Its start-up check ignored nodes that did not respond. A stopped node may hold the only copy of a message that a restored database
lacks, so the publisher would reuse that number. It now needs one confirmed response, and after each start or restore of the database
one from every node of its profile. To go on without a node that will not return, remove it from the profile. The test is
`test_publisher_needs_every_node_only_if_the_database_may_have_lost_commits`.
