# Bug: repeated_order_gets_other_key

Found by a model tester of the clients.

**Symptom.** Two equal orders were lost, of which the first was cancelled. The second was repeated with its request ID before the restore,
and got the key of the first. `ledger cancel` with that key succeeded, and the second order stayed paid.

**Cause.** The answer said only that a row was a repetition, and the restore chose among the equal instructions.

**Fix.** The question lists the equal instructions, and `--repeats ROW=PUBLISHED` names one. The restore never chooses.

**Test.** `test_operator_names_the_order_that_a_row_repeats`. The tester's script answers with a bare `--unpublished`, and now needs
`--repeats`.

**Cost.** The operator must find the published key in the application's records, because request IDs are not published.
