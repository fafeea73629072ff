# Bug: refusal_recipe_drops_order

Found by a model tester of the ledger and the recipes.

**Symptom.** After exit status 3, publishing the remaining lines as docs/usage/cli.md said gave a duplicate receipt for an order that
equalled line 1. It was never delivered.

**Cause.** The remainder started at number 1 again, and no error named the next number.

**Fix.** Each refusal and input error of a named producer names its `--first-sequence`, unless the number itself is the cause.
The page says to pass it.

**Test.** `refusal_names_the_number_with_which_an_equal_order_is_delivered` follows the procedure, and fails without the fix.
The tester's script passes.

**Cost.** None expected; not measured.
