# Bug: foreign_committee_profile

Found by a model tester of the ledger.

**Symptom.** With the profile of a rehearsal that had the same firm name, `ledger consume` fenced the working consumer, and
`ledger restore` succeeded on an incomplete outbox.

**Cause.** Only the firm's name was compared.

**Fix.** A cursor's token is valid in one committee only. `ledger init` now stores the token of the beginning, and each command
with a profile parses the stored one. A database of 7fc9b6a is bound once its consumer has run.

**Test.** `test_consumer_with_a_wrong_profile_fences_nobody`; the old consumer accepts the profile. The tester's script passes
on the fixed ledger.

**Cost.** None expected; not measured.
