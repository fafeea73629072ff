# Bug: restore_fails_on_own_conflict

Found by a model tester of the clients.

**Symptom.** With two contents under one of the firm's own keys, every `ledger restore` failed on the outbox's primary key.

**Cause.** It copied one row per instruction, and a key is not unique there.

**Fix.** It copies one content per key, a valid one first. The view `conflicts` lists the key.

**Test.** `test_restore_copies_one_of_two_contents`; the old code raises `UniqueViolation`. The tester's script passes on the
fixed ledger.

**Cost.** None expected; not measured.
