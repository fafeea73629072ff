# Bug: stalled_subscriptions_block_receipts

Found by a model tester of other systems' bug reports.

**Symptom.** 1,000 unread subscriptions delayed a receipt on another connection of their client by 10 s.

**Cause.** All responses of a client waited in one queue for memory, and all its reads in one for the log.

**Fix.** A client's subscriptions have their own share of both pools.

**Test.** `subscriptions_take_nothing_of_the_share_of_their_clients_other_calls` checks the shares; it does not compile against
the old code. The script's publish takes 0.1 s, where it ended unknown after 4 s. That test does not notice a subscription
that uses the wrong share. `receipt_does_not_wait_behind_the_stalled_subscriptions_of_its_client` does: with one share for both, it
failed because 967 of 1,000 subscriptions had their turn before the receipt.

**Cost.** One client can use two thirds of those pools instead of one. Their size is unchanged.
