# clock_shortens_replay

Found by a model tester of the known limits.

- **Symptom.** A clock that was wrong by an hour around a restart deleted replay history early.
- **Cause.** Older segments expired by the wall clock, and a node cannot tell downtime from a wrong clock.
- **Fix.** Only monotonic running time counts. The ages are saved in `stable-ages`.
- **Test.** `retention_continues_across_a_restart_even_if_the_clock_starts_wrong`, whose wrong clock now lasts 39 s and which has no downtime.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). Downtime, and up to 10 minutes per restart, lengthen the retention. It starts anew at the upgrade.
