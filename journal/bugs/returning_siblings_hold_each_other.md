# returning_siblings_hold_each_other

Found by a model tester of the core.

- **Symptom.** Both nodes of a firm returned to a backlog above their budgets, one with unsent messages. Both stayed full, although their consumer used both.
- **Cause** (read). One node delivered its unsent batches first, and did not serve the consumer's cursor from its sibling. That sibling was full of data held for it.
- **Fix, tests and cost.** Those of [`returning_node_waits_for_waiting_consumer`](returning_node_waits_for_waiting_consumer.md). The tester's script passes with them.
