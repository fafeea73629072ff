# Bug: order_fails_on_unwritable_output

A model's lead, shown on real processes.

**Symptom.** `ledger order > /dev/full` exited 1 although its order was committed, so a repetition would pay twice. `limit` and `cancel` share the code.

**Cause.** The key was printed outside the code that handles a failure after the commit.

**Fix.** A failed or interrupted write of the key exits 4 and names the `--request-id`, with which a repetition prints the key. The status
stays 4 if standard error is unwritable too.

**Test.** `test_command_whose_output_is_unwritable_can_be_repeated`; the old command exits 1.

**Cost.** None.
