# Bug: migration_marks_unsent_rows

Found by a model tester of the clients.

**Symptom.** After the restore of a backup of 7fc9b6a, the application submitted an order that equalled a lost one, before any command
had migrated the tables. `ledger restore` took it for the published order, so it was never paid.

**Cause.** The migration cannot know which rows were sent, and takes all for sent. The outbox functions worked on the old tables.

**Fix.** They refuse the old tables. Taking only rows with a receipt for sent was rejected, because every upgrade under load would then
need `ledger restore`. The migration also gives the outbox's privileges to its new tables, without which other roles could not connect
or cancel (`migration_locks_out_roles`, from the same tester).

**Test.** `test_application_role_submits_only_after_the_migration` and `test_submission_to_outdated_tables_has_no_effect`.

**Cost.** At first one more query per submitted instruction. Now none: the `INSERT` names a column that the old outbox lacks.
