# Bug: added_sender_ends_subscription (open)

Found by an [independent check](../measurements/checks-of-promises.md) on 9b12e291, in a random run with changes of members.

**Symptom.** A subscription ends with the final error "node 0 sent an invalid response: invalid sender "6": it is not in the committee". The node was honest, and had been cut off from the client.
Nothing is lost: a new subscription continues from the same cursor.

**Cause** (read). The client's committee file predates the sender, as the manual allows. At that sender's first batch, the client asks its nodes for the history. `update_committee` discards a failure of those
calls, so the subscriber then decodes the batch with the old committee, and blames the node. This needs every node of the profile to fail or lag at that moment. It can recur at each start of such a client.

Receipts, `after` and look-ups call `resolve_sender` in the same way. Those paths were not run.

**Possible fix** (not tried). Return the temporary error of the request while the sender is still unknown, so that the stream is opened again.

**Test.** `tests/known_bugs/scripts/added_sender_ends_subscription.py`, which passes with `--control`.
