# Bug: consumer_recipe_skips_after_restore

Found by a model tester of the ledger and the recipes.

**Symptom.** After its database was restored to a state without a cursor, the consumer example of docs/usage/client.md applied a
cancellation and never its order.

**Cause.** The example fell back to the nodes' committed cursor. The document was the bug.

**Fix.** It starts at the beginning.

**Test.** `documented_consumer_commits_only_stored_cursors_and_refills_an_empty_database` runs the example, and another test
keeps it equal to the page. With the old fallback, the second database gets no order. The tester's script passes.

**Cost.** None expected; not measured.
