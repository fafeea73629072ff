# Bug: unready_replay_over_limited_link

Found by a model tester of the fixes to the ledger and the clients' service.

**Symptom.** With two unready nodes behind a link of 100 kB/s, a subscriber read 1.2 MB while the link carried 12 MB.

**Cause.** The first fix of [replay_over_limited_link](replay_over_limited_link.md) still left an unready node after
`failover_timeout`, although bytes were arriving.

**Fix.** The subscriber leaves only after that long without input. That change had been made, as part of the same fix, before
this report.

**Test.** The tester's script passes, with 1.27 MB on the link.

**Cost.** None expected; not measured.
