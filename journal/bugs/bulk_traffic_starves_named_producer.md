# `bulk_traffic_starves_named_producer`: checks expired behind the node's own batches

Found by a model tester of the core.

- **How it showed.** An unnamed producer kept 900 kB in flight over peer links of 300 kB/s. A named producer got `RECOVERING` for 30 s.
- **Cause.** A reservation lasts 2 s from its request (D6), which was queued behind 3 s of batches.
- **Fix.** After such a refusal, the node suspends its unnamed producers until the named one has sent (`publish/backpressure.rs`). It does
  so only if no quorum responds in time, which liars alone cannot cause.
- **Test.** `d6_unnamed_producer_that_saturates_the_uplink_starves_no_check` fails without the suspension. The tester's script got its
  receipt after 6.8 s.
- **Cost.** Unnamed producers may get `OVERLOADED` meanwhile. A suspension ends 5 s after the queues have drained, or after 25 s.
