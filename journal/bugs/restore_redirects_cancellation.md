# Bug: restore_redirects_cancellation

Found by a model tester of the clients.

**Symptom.** A failover lost the published order A, and the database gave its key to order B. A cancellation of that key, meant for A,
was accepted. `ledger restore` changed it to B's new key without a question, so A was paid and B cancelled. The repetition of a
published cancellation with its `--request-id` cancelled B too.

**Cause.** The restore took every key in `requires` for a reference to a row of the restored outbox. That holds for an order's limit,
which the outbox selects. A cancellation's key comes from the application, which may have got it before the loss.

**Fix.** If an unsent cancellation names the key of a published order, and the row under that key moves, the restore shows both orders
and needs `--requires CANCELLATION=ORDER`. A refusal in `ledger cancel` would not suffice, because the database knows nothing of A until
the consumer has applied it. A review of the other columns that hold a key found `restore_selects_wrong_limit`.

**Test.** `test_operator_decides_the_order_that_a_cancellation_names` and `test_repeated_cancellation_does_not_cancel_another_order`; the
old restore asks nothing. `test_references_to_a_reused_number_follow_their_instruction` expected the guess, and now gives that answer.

**Cost.** One more question, even if the cancellation was meant for B.

**Limit.** If A was never published, neither the database nor the nodes have a record of it. Its key then names only B.
