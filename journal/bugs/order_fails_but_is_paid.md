# Bug: order_fails_but_is_paid

Found by a model tester of the ledger.

**Symptom.** `ledger order` exited 1 when its connection failed during COMMIT. The order was paid, and so was its repetition.

**Cause.** The command could not tell an unknown outcome from a failure, and had no way to repeat safely.

**Fix.** Each command stores a request ID with its instruction. After a failed commit it exits 4 and prints the `--request-id`
to repeat with. Printing only the key would not do: after a rollback, another equal order can get that key.

**Test.** `test_command_whose_commit_is_unconfirmed_can_be_repeated`; the old command exits 1. The tester's script passes on the
fixed ledger.

**Cost.** One option, and one row per command.
