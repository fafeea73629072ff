# Bug: round_trip_increase

Found by a model tester of the protocol.

**Symptom.** After the round trip rose from 20 to 100 ms, peer connections carried 140 messages/s instead of 500 for five minutes,
in 6 of 9 runs.

**Cause.** The [periodic restart](../decisions/congestion-control.md) of BBR reloads the socket's minimum round trip, which lasts 300 s, and
keeps BBR from measuring a new one.

**Fix.** A connection is restarted only while its smoothed round trip is within a quarter of that minimum. Any other connection
runs the kernel's unmodified BBR. Removing the restart would have returned the reference p99 from 271 ms to about 600.

**Test.** `bbr_is_not_restarted_with_an_outdated_minimum_round_trip` checks only the condition, and fails if that always holds.
The script passed in 9 of 9 runs.

**Cost.** A connection with a queue or much jitter, such as most within a region, again has BBR's pause every 10 s. Not measured.
