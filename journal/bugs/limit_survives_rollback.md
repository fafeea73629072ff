# Bug: limit_survives_rollback

Found by a model tester of the ledger.

**Symptom.** A limit change was published although the application rolled its transaction back.

**Cause.** `connection.transaction()` of psycopg commits by itself if no statement has opened a transaction.

**Fix.** All three `submit_` functions use one context manager, which first opens the caller's transaction.

**Test.** `test_rollback_undoes_a_limit_change_that_opened_the_transaction`; the old code leaves the row. The tester's script
passes on the fixed ledger.

**Cost.** None expected; not measured.
