# Bug: lowered_budget_fills_node

Found by a model tester of the running system.

**Symptom.** After `disk_budget` is lowered while a member is absent, compacting a segment of the old size fills the node. It
stops delivering and refuses publishes, although its shards would fit the budget.

**Fix.** None yet; the bug is open.

**Test.** `tests/known_bugs/scripts/lowered_budget_fills_node.py` is expected to fail.
