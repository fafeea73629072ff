# Bug: restore_selects_wrong_limit

Found by a model, in a review of the columns that hold a key, after `restore_redirects_cancellation`.

**Symptom.** If the outbox row of an account's newest limit change was deleted and an older one was not, `ledger restore` reinstated the
older limit, and an order above the current one was paid. If another program had published a malformed limit change as `risk`, the
restore made that the account's limit, and every later order was over it. A payload that was not UTF-8 made every restore fail.

**Cause.** The restore derived `outbox_accounts.limit_key` from the outbox, which may lack published rows and contain rejected ones.

**Fix.** It reads published changes from `limits`, and only unsent ones from the outbox.

**Test.** `test_restore_keeps_a_limit_whose_row_is_deleted` and `test_restore_ignores_a_rejected_limit_change`; both fail without the fix.

**Cost.** None expected; not measured.
