# Bug: epoch_change_refuses_private_message (fixed)

Found by an [independent check](../measurements/checks-of-promises.md) on 36357255, in one of 32 random runs with private messages.

**Symptom.** A private message was refused with `INVALID_RESPONSE`: "node 4 sent an invalid response: the attestation of node 0 is not valid". Both nodes were honest. About 2 s earlier, the firms had submitted
a change of the limits, and node 4 had restarted. The message got its receipt in another attempt.

**Cause** (read, not confirmed). An attestation verifies only in exactly the client's epoch. `fetch_keys` tries each node twice, and then reports the last error as final, however much of its timeout is left.
The epochs differ while the client or its node lags, or if the [request for the history fails](added_sender_ends_subscription.md). The record does not show which of these happened.

**Fix.** A proof with an attestation of another epoch is a temporary error, as is a failed request for the history. `fetch_keys` retries both until the producer's timeout, and then the message is refused with `TIMEOUT`.
Such a proof is never accepted. Two consecutive rounds of otherwise invalid proofs from all nodes of the profile still end in `INVALID_RESPONSE`.

**Test.** `crates/rivenhall-client/tests/client/history.rs`, with scripted nodes.

**Not changed** (read). A reader's `resolve_epoch` still reports an invalid response after its timeout, even if no node has answered. A subscription resumes after `Unavailable`, and its cursor has
already passed the messages that it is decrypting. So changing only that error would skip them.
