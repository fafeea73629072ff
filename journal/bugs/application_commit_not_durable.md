# Bug: application_commit_not_durable

Found by a model tester of the ledger.

**Symptom.** With `synchronous_commit = off`, an order was published before it was durable. After a crash of the database, a
second order got the same key.

**Cause.** Only the ledger's own connections overrode the setting.

**Fix.** Each `submit_` function sets it for the caller's transaction, unless it is the stronger `remote_apply`. The publisher's
own commit before each batch also flushes all earlier commits.

**Test.** `test_transaction_of_an_application_commits_synchronously`; the old code leaves `off`. The tester's script passes on
the fixed ledger.

**Cost.** Such an application's transactions now wait for a sync. Not measured.
