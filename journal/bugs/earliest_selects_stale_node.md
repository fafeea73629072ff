# Bug: earliest_selects_stale_node

Found by a model tester of the fixes to the readers.

**Symptom.** `subscribe --from earliest` printed the old messages of an abandoned node and then hung, although the firm's other
node was ready.

**Cause.** The fix of [earliest_skips_retained](earliest_skips_retained.md) chose the node that had deleted least, even if
no node had what follows its last message.

**Fix.** The client prefers the nodes whose history a current node continues.

**Test.** `subscription_from_the_earliest_message_avoids_a_history_that_no_current_node_continues` fails without the fix. Both
bugs' scripts pass.

**Cost.** None expected; not measured.
