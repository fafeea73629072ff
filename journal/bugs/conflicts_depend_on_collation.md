# Bug: conflicts_depend_on_collation

Found by a model tester of the ledger.

**Symptom.** The view `conflicts` ordered its fingerprints differently in a database with a Danish collation.

**Cause.** The aggregate sorted in the database's collation.

**Fix.** It sorts with `COLLATE "C"`.

**Test.** `test_conflicts_do_not_depend_on_the_collation`; the old view has `ab` before `aa`. The tester's script passes on the
fixed ledger.

**Cost.** None expected; not measured.
