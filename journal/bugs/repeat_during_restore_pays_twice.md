# Bug: repeat_during_restore_pays_twice

Found by a model tester of the clients.

**Symptom.** A restore lost a published order. Its command with the same `--request-id` was refused before and after `ledger restore`.
If it started while the restore held its locks, it got a new key, and the order was paid twice. A limit change was repeated likewise.

**Cause.** The command read `outbox_restored` before its transaction, and then waited for the restore that filled that table.

**Fix.** It reads the table after it has inserted its row, whose lock excludes a restore. An application's `REPEATABLE READ` transaction
could also check against the tables from before a restore, and so cancel a reused key or require a replaced limit. The restore now updates
both rows of `outbox_producers`, which makes such a submission fail.

**Test.** `test_lost_request_id_that_waits_for_a_restore_is_refused` and `test_snapshot_from_before_a_restore_submits_nothing`; both fail
without the fix.

**Cost.** A `REPEATABLE READ` or `SERIALIZABLE` transaction that spans a restore must be repeated.
