# Bug: added_sender_ends_subscription (fixed)

Found by an [independent check](../measurements/checks-of-promises.md) on 9b12e291, in a random run with changes of members.

**Symptom.** A subscription ends with the final error "node 0 sent an invalid response: invalid sender "6": it is not in the committee". The node was honest, and had been cut off from the client.
Nothing is lost: a new subscription continues from the same cursor.

**Cause** (read). The client's committee file predates the sender, as the manual allows. At that sender's first batch, the client asks its nodes for the history. `update_committee` discards a failure of those
calls, so the subscriber then decodes the batch with the old committee, and blames the node. This needs every node of the profile to fail or lag at that moment. It can recur at each start of such a client.

Receipts, `after` and look-ups call `resolve_sender` in the same way. Those paths were not run.

**Fix.** While the sender is unknown, or a proof does not verify, the error is temporary unless the node that sent the response has answered the request for the history. A sibling's answer
does not count, because it may lag. For an ID from the application, any node's answer counts. Subscribers, producers and `find_cursor` retry until their timeout, and other look-ups return `Unavailable`.
The subscriber needs its own deadline for this, since each stream opens successfully.

**Test.** `crates/rivenhall-client/tests/client/history.rs`, with scripted nodes.
