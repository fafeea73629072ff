# `ready_after_pause`: a node that resumed from a pause reported that it was ready and current

Found by a model tester of the protocol.

- **How it showed.** Requests that arrived during a `SIGSTOP` of 8 s got `ready` and `current`, although the node lacked a message.
- **Cause.** Freshness changed only in a step of the engine, and the requests were answered before that step.
- **Fix.** Freshness and readiness carry the time at which the next tick would end them, and every reader compares it with the clock.
  The gRPC health service kept a copy of the readiness, and now reads it at each call.
- **Tests.** `c1_paused_engine_is_neither_ready_nor_current_before_its_next_step` fails without the expiry.
  `requests_during_a_pause_find_the_node_neither_ready_nor_current` depends on a race, and passed before the fix too.
  `c1_freshness_expires_only_if_the_replica_stops_advancing` shows that a running node never reaches the expiry.
- **Cost.** One reading of the clock per answer. A health `Watch` ends when the engine stops.
