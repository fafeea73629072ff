# Bug: digest_over_limited_link

Found by a model tester of the clients.

**Symptom.** Over 20 KB/s, `digest` failed with "timed out waiting for message" after 600 KB of a message of 1 MB.

**Cause.** Only a whole response counted as progress.

**Fix.** It uses the stall detection of `idle_timeout`, which counts arriving bytes. That is now public as `Subscriber::wait_for_stall`.

**Test.** `digest_waits_for_a_response_that_is_arriving` failed on the old code. So did the tester's script, which now passes.

**Cost.** None. A link below about 1.5 KB/s still counts as stalled.
