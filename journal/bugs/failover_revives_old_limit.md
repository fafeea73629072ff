# Bug: failover_revives_old_limit

Found by a model tester of the clients.

**Symptom.** A failover lost the published change of a limit from 900 to 100. An order of 800 was then paid under the old limit.

**Cause.** Each publisher compared only its own producer's numbers, and `ledger restore` left an order's requirement as it was.

**Fix.** Each publisher compares both producers. The restore gives the copied limits to the orders that were accepted after the loss.

**Test.** `test_order_after_a_failover_requires_the_lost_limit`. `test_references_to_a_reused_number_follow_their_instruction` let one
publisher run in such a database, and now expects its refusal.

**Cost.** A loss in one producer stops both publishers until `ledger restore`.
