# Bug: released_dump_skips_migration

Found by a model tester of the clients.

**Symptom.** After the upgrade, `pg_restore --clean` loaded a dump of 7fc9b6a into the same database. Nothing migrated it, the publishers
did not notice the loss, an equal order was never paid, and `ledger restore` always failed.

**Cause.** That command replaces only the dump's tables. `ledger_schema` and `outbox_publishers` survived, and described another outbox.

**Fix.** An outbox without the column `incarnation` has version 1, for the commands and for an application's own connection. The
migration first drops the tables that version 2 adds.

**Test.** `test_released_dump_that_replaces_migrated_tables_is_migrated`.

**Cost.** Each connection of a `ledger` command reads `pg_attribute`; not measured. At first each submission did too. Now its `INSERT`
names the column, and so fails on version 1.
