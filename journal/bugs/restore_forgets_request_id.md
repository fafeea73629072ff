# Bug: restore_forgets_request_id

Found by a model tester of the fixes to the ledger and the clients' service.

**Symptom.** After a failover and `ledger restore`, repeating an order with its `--request-id` paid it twice.

**Cause.** The ID of [order_fails_but_is_paid](order_fails_but_is_paid.md) is only in the database, so the restore cannot
copy it. Publishing it would change the payload that all firms decode.

**Fix.** The restore lists the orders that it copies, and `ledger order` refuses an unknown ID for an equal order until the
operator has removed it from that list.

**Test.** `test_request_id_that_a_restore_may_have_lost_pays_nothing` fails without the fix. The tester's script passes.

**Cost.** After a restore, a new equal order with a request ID needs the operator.
