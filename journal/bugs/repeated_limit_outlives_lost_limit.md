# Bug: repeated_limit_outlives_lost_limit

Found by a model tester of the clients.

**Symptom.** The limits 900 and 100 were lost. The first was repeated with its request ID before the restore, and an order of 800 followed.
The order kept the limit of 900, and was paid.

**Cause.** The restore moved only the orders that required a limit from before the copied ones.

**Fix.** It moves each order from after the loss whose limit is older than the account's newest copied one. An order that required a
repetition first gets the further limit change that preceded the repetition, if there is one.

**Test.** `test_repeated_limit_change_does_not_apply_to_a_later_order`. The tester's script answers with a bare `--unpublished`, and
now needs `--repeats`.

**Cost.** None expected; not measured.
