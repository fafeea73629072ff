# Bug: rotating_client_prevents_takeover

Found by simulator seed 900956 at e0fb85ac.

**Symptom.** A producer of a firm with four nodes, one of which withholds its transfers, got no receipt for 400 s (P6). The three honest
siblings refused it with `NumberUnconfirmed`, and kept sending requests.

**Cause.** Earlier takeovers had raised the timeout for a withheld token (O5) to its maximum of 40 s. A need expires 4 s after the last refusal,
which reset that timer. The client chose a sibling at random after each refusal, so no need lasted longer than 34 s. Each
sibling had a cause at least once a minute, so the backoff did not end.

**Fix.** Once a chain has withheld a token for 5 s, the timer pauses while there is no need. It is reset when that token has another owner,
or the chain has given no cause for a minute. A longer need would have repeated requests for a client that has left, and so moved tokens needlessly.

**Limit.** A need counts for 6 s if its publish waits for the refusal. A client that disconnects within 1 s, and returns after the need has expired, accumulates nothing.

**Test.** `o5_withheld_time_accumulates_across_intermittent_publishes`, and the seed.
