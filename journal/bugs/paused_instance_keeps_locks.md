# Bug: paused_instance_keeps_locks

Found by a model tester of the ledger.

**Symptom.** A consumer or publisher that was paused in `executemany` kept its row locks, and its replacement waited for ever.

**Cause.** `idle_in_transaction_session_timeout` does not run in pipeline mode, nor while a statement is partly sent.

**Fix.** Both use one statement with `unnest`, and the publisher needs no transaction. A new consumer that has waited 15 s for
the lock ends the holder's session.

**Test.** `test_second_consumer_ends_a_session_that_is_paused_within_a_statement`; the old consumer applies nothing in 120 s.
The tester's script passes for the consumer and the publisher.

**Cost.** None expected; not measured.
