# existing_producer_hits_limit

Found by a model tester of the clients.

- **Symptom.** After a failover to a sibling at its limit, a named producer got `LIMIT_REACHED`.
- **Cause.** "New" meant new to that chain.
- **Fix.** A named producer is new only at number 1. D5 proves the predecessor, so all nodes decide alike. An unnamed producer may
  skip numbers, so it is still new to each node.
- **Test.** `d4_producer_that_continues_from_a_sibling_is_not_new`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). A chain may hold the named producers of its whole firm.
