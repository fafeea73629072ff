# Bug: restore_drops_equal_limit

Found by a model tester of the fixes to the ledger and the clients' service.

**Symptom.** After the limits 100 and 900 were published and lost, the restored database accepted the limit 100 again. `ledger
restore` took it for the published one, and an order of 800 was paid.

**Cause.** The fix of [restore_accepts_conflicting_row](restore_accepts_conflicting_row.md) assumed that two equal limits
have the effect of one. That is false if another lies between them.

**Fix.** A limit change is decided like any other row. Only the last published one needs no decision.

**Test.** `test_equal_limit_after_a_failover_replaces_a_later_one` fails without the fix. The tester's script passes.

**Cost.** None expected; not measured.
