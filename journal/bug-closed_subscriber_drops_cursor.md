# Bug: closed_subscriber_drops_cursor

Found by a model tester of the fixes to the readers.

**Symptom.** A restarted application subscribed from its stored cursor at a lagging node, closed the subscriber, and published a
cancellation. That node delivered it before the order. An explicit `after` or `requires` prevents this.

**Cause.** The fix of [resumed_cursor_not_attached](bug-resumed_cursor_not_attached.md) forgets an unconfirmed cursor at
`close`, and reads it at each send instead of when the message is queued.

**Fix.** None yet; the bug is open. Not attempted: attach the cursor when a message is queued, and keep it until a node confirms
it or finally refuses it.

**Test.** `tests/known_bugs/scripts/closed_subscriber_drops_cursor.py` is expected to fail.
