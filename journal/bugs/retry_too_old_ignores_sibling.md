# Bug: retry_too_old_ignores_sibling

Found by a model tester of the clients.

**Symptom.** One node had deleted a message that its sibling retained. Each repetition of `publish --producer` with the firm's profile exited 4
with `TOO_OLD_TO_COMPARE`, and never sent the later lines.

**Cause.** The client treated that refusal as final, although retention differs between nodes.

**Fix.** It tries each node once.

**Test.** `retry_that_one_node_cannot_compare_gets_its_receipt_from_a_sibling` failed on the old code. The tester's script passes.

**Cost.** If every node has deleted the message, the outcome takes one attempt per node.
