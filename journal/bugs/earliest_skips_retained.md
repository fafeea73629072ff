# `earliest_skips_retained`: `--from earliest` skipped messages that another node of the profile had

Found by a model tester of the clients.

- **How it showed.** Node 0 had deleted an order that node 1 retained. `subscribe --from earliest` printed only the cancellation.
- **Cause.** The client sent `from_earliest` to the first node that answered.
- **Fix.** If that node would skip anything, the client asks every node of the profile for its earliest cursor, and starts at the
  one that skips least. A node that is unreachable then does not count.
- **Test.** `subscription_from_the_earliest_message_starts_at_the_node_that_retains_most`.
- **Cost.** Reasoned: up to two round trips at the start, or one call timeout if a node is paused.
