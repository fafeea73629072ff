# flush_uses_stale_failure

Found by a model tester of the clients.

- **Symptom.** `flush` succeeded without the commit on a node that had just returned.
- **Cause.** It accepted a failed attempt from before its call.
- **Fix.** A failure counts only if its attempt started after the call.
- **Test.** `flush_asks_a_node_that_has_returned_and_fails_while_it_defers_the_commit`.
  Seen failing with the fix disabled. The tester's script, which failed before, passes.
- **Cost** (reasoned, not measured). While a node is down, `flush` waits for one more attempt.
