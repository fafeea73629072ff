# unsent_order_splits_siblings (fixed by tokens)

Found by a model tester of the fix of [`returning_node_waits_for_waiting_consumer`](returning_node_waits_for_waiting_consumer.md), which caused it.

- **Symptom.** Two siblings with unsent batches returned together to a backlog above their budgets. Both stopped delivering for 20 to 30 s, and then caught up. Nothing is lost.
- **Cause** (read). Each delivers its own unsent batches last and its sibling's first (G7), so one consumer cannot release both until the stall ends that order.
- **Fix.** None was attempted, for lack of time. The one to try is to end the order once a full node's holder is a peer. The order was not reverted, because the
  hang that it prevents does not end by itself.
- **Test.** `tests/known_bugs/scripts/unsent_order_splits_siblings.py` is expected to fail.

**Closed** by [tokens](../decisions/tokens.md), which deleted its script or test. G7 is deleted.
