# Bug: repeated_limit_after_restore

Found by a model tester of the clients.

**Symptom.** After a restore, `ledger limit fx 900` was repeated with its lost request ID. It replaced the later limit of 100, and an order
of 800 was paid.

**Cause.** The fix of [restore_forgets_request_id](restore_forgets_request_id.md) covered only orders.

**Fix.** The restore also lists the limit changes that it copies, and both commands use one check. A second cancellation has no effect,
and needs none.

**Test.** `test_request_id_that_a_restore_may_have_lost_changes_no_limit`.

**Cost.** After a restore, a new equal limit change with a request ID needs the operator.
