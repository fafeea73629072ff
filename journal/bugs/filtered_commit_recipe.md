# Bug: filtered_commit_recipe

Found by a model tester of the ledger and the recipes.

**Symptom.** A filtered consumer that followed docs/usage/client.md got `DeletedError` from its stored cursor.

**Cause.** The page said to commit when a read times out, but stored the cursor only with messages. docs/usage/api.md had the same
mistake.

**Fix.** Both pages store every cursor before they commit it, and docs/usage/cli.md says how to resume a filtered `subscribe
--consumer`.

**Test.** `documented_consumer_commits_only_stored_cursors_and_refills_an_empty_database` runs the example, and another test
keeps it equal to the page. With the old rule, the committed cursor passes the stored one. The tester's script passes.

**Cost.** None expected; not measured.
