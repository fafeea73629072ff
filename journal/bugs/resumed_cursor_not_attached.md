# `resumed_cursor_not_attached`: a restarted application's cancellation preceded the order that it had read

Found by a model tester of the clients.

- **How it showed.** A new process subscribed with its stored cursor and published a cancellation. A lagging node delivered it
  before the order.
- **Cause.** The starting cursor counted as observed only once a node had delivered it, so it was omitted exactly when it mattered.
- **Fix.** Publishes follow the starting cursor from the call of `subscribe` on. Until a node confirms it, it ends with its
  subscriber, and `MISSING_MESSAGE` is final after one try per node. A cursor of messages that do not exist thus blocks nothing for good.
- **Test.** `publish_follows_the_starting_cursor_of_an_open_subscriber_before_a_node_confirms_it`.
- **Cost.** Such a publish waits until its node has delivered the cursor.
