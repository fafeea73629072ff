# Bug: closed_subscriber_drops_cursor

Found by a model tester of the fixes to the readers.

**Symptom.** A restarted application subscribed from its stored cursor at a lagging node, closed the subscriber, and published a
cancellation. That node delivered it before the order. An explicit `after` or `requires` prevents this.

**Cause.** The fix of [resumed_cursor_not_attached](resumed_cursor_not_attached.md) forgets an unconfirmed cursor at
`close`, and reads it at each send instead of when the message is queued.

**Fix.** A starting cursor stays in the `after` of all later publishes of its client, which removes the tracking of open
subscribers. A subscription or a receipt confirms it. Dropping it after a final `MISSING_MESSAGE` was rejected: with two lagging
nodes, the application's next attempt would then overtake the order.

**Test.** `publish_follows_the_starting_cursor_of_an_open_or_closed_subscriber` replaces a test that asserted the bug.

**Cost.** A client that has subscribed from a cursor of messages that do not exist gets `MISSING_MESSAGE` for every publish that
attaches its observations.
