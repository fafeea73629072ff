# Bug: repeat_before_restore_pays_twice

Found by a model tester of the clients, together with `template_restore_pays_twice`, `upgrade_pays_twice` and
`second_restore_pays_twice`, which have the same cause.

**Symptom.** After a failover, an order was repeated with its `--request-id` before `ledger restore`, which then renumbered it and paid
it twice. So it did with an order from a backup that `CREATE DATABASE ... TEMPLATE` had restored without a restart.

**Cause.** An equal row of the current incarnation counted as a second payment. But it may be a repetition, and the incarnation did not
change with a template copy. A row was also compared only with the instruction under its own number, so one that an earlier, lost
restore had renumbered was paid again. And the first producer's question hid the second's, whose rows then counted as published.

**Fix.** The command never concludes that an equal row is a second payment. It asks once about all rows that equal any lost
instruction, and shows their request IDs. The incarnation, which
now only shows that a row is from the backup, includes the database's OID and the table's file.

**Test.** `test_equal_order_after_a_failover_is_paid`, which asserted the automatic decision,
`test_row_of_a_template_backup_is_not_paid_again` and `test_row_that_an_earlier_restore_renumbered_is_not_paid_again`.

**Cost.** The operator answers a question if instructions were submitted before step 3 of the restore.
