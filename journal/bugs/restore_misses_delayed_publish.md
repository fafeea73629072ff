# Bug: restore_misses_delayed_publish

Found by a model tester of the ledger.

**Symptom.** A request of the stopped publisher was delayed by 12 s. `ledger restore` succeeded meanwhile, and the next order
reused that request's number.

**Cause.** The command sampled the nodes once.

**Fix.** It samples again after 40 s, which exceeds the 30 s for which a node keeps a silent connection plus the 5 s of a wait
for requirements, and fails if a number has changed. A request that is delayed even longer meets the checks of
[restore_accepts_conflicting_row](restore_accepts_conflicting_row.md).

**Test.** `test_restore_notices_a_delayed_request`; the old command raises nothing. The tester's script passes on the fixed
ledger.

**Cost.** A restore takes 40 s longer.
