# Bug: restore_relimits_backup_order

Found by a model tester of the clients.

**Symptom.** An unsent order of 800 under a limit of 100 was in a backup that followed a restart of the database. The restore gave it the
lost, later limit of 900, and it was paid.

**Cause.** Every incarnation but the last checked one counted as later than the loss, including the earlier ones.

**Fix.** A publisher that finds no loss gives the current incarnation to all rows without a receipt. An order of the last checked
incarnation keeps its limit, and one of the current incarnation gets the copied one. Any other may be on either side of the loss, so the
restore asks for `--requires ORDER=LIMIT`.

**Test.** `test_order_from_before_a_restart_and_the_backup_keeps_its_limit` and
`test_operator_decides_the_limit_of_an_order_of_unknown_origin`.

**Cost.** One update of the unsent rows after each start of the database, not measured, and one more possible question.
