# Bug: batch_interval_starves_named_producer

Found by a model tester of the core.

**Symptom.** With `protocol.batch_interval = "1s"` and other traffic on both siblings, a named producer got `RECOVERING` until its timeout.

**Cause.** A check starts in a draft, and its reservation lasts 1 s. It had always just expired at the next draft. Since it had passed, it was never
repeated with the longer duration of a retry.

**Fix.** When a waiting session gets its reservation, the next draft is due at the latest halfway to its expiry.

**Test.** `d6_reservation_is_used_although_it_expires_within_a_batch_interval` failed on the old code. The tester's script now gets its receipt in 2.2 s.

**Cost.** Such a batch may follow its predecessor by less than `batch_interval`.
