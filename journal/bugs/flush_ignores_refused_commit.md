# flush_ignores_refused_commit

Found by a model tester of the clients.

- **Symptom.** `flush` succeeded although a reachable, full node lacked the commit.
- **Cause.** A deferral was `UNAVAILABLE`, which the client takes for an unreachable node.
- **Fix.** A full node [accepts commits](full_node_refuses_commits.md). A full file system or a stalled log gives `RESOURCE_EXHAUSTED`,
  which `flush` retries until its timeout and then reports.
- **Test.** `flush_asks_a_node_that_has_returned_and_fails_while_it_defers_the_commit`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). `flush` fails while a reachable node of the firm cannot write.
