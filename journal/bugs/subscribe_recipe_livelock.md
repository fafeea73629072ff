# Bug: subscribe_recipe_livelock

Found by a model tester of the ledger and the recipes.

**Symptom.** A filtered consumer that followed docs/usage/api.md got 0 of 100,000 messages from the nodes that it had filled.

**Cause.** The page said to leave a node that is not ready. Both nodes were unready because of this consumer.

**Fix.** The page has the Rust client's rule: keep reading, and move only to a node that is ready.

**Test.** `test_filtered_consumer_drains_the_nodes_that_it_has_filled` in tests/recipes runs the algorithm with grpcio. It fails
with the old rule. The tester's script passes.

**Cost.** None expected; not measured.
