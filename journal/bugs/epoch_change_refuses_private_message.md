# Bug: epoch_change_refuses_private_message (open)

Found by an [independent check](../measurements/checks-of-promises.md) on 36357255, in one of 32 random runs with private messages. It has no test, because the schedule was not reproduced.

**Symptom.** A private message was refused with `INVALID_RESPONSE`: "node 4 sent an invalid response: the attestation of node 0 is not valid". Both nodes were honest. About 2 s earlier, the firms had submitted
a change of the limits, and node 4 had restarted. The message got its receipt in another attempt.

**Cause** (read, not confirmed). An attestation verifies only in exactly the client's epoch. `fetch_keys` tries each node twice, and then reports the last error as final, however much of its timeout is left.
The epochs differ while the client or its node lags, or if the [request for the history fails](added_sender_ends_subscription.md). The record does not show which of these happened.

**Possible fix** (not tried). Treat a proof of another epoch as a temporary error, and retry until the timeout.
