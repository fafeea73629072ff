# Bug: long_timeout_delays_failover

Found by a model tester of the clients.

**Symptom.** A node was cut off just before `publish --requires KEY --timeout 60s`. The command never tried the ready sibling, and exited 4.

**Cause.** The producer waits for the dependency timeout before a failover, and restarts that wait if a response is arriving. Over 32 s, the
responses to its own status probes added up to such a transfer.

**Fix.** If probes may explain the input, only the failover timeout restarts, which is too short for that. Failing over at once was not built:
on a slow link, a probe's response can arrive just before the deadline, in the middle of a large receipt.

**Test.** `status_probes_during_a_long_dependency_timeout_prevent_no_failover` failed on the old code. The tester's script now gets its receipt in 35 s.

**Limit.** The producer still waits for the first node's share of the dependency timeout, so that a missing dependency gives a refusal.
