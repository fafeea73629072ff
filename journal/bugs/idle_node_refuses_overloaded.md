# Bug: idle_node_refuses_overloaded

Found by a model tester of the fix of [bulk_traffic_starves_named_producer](bulk_traffic_starves_named_producer.md), which caused it.

**Symptom.** The peers paused for 3 s, and a named producer was refused. After 15 idle seconds, a small unnamed message got `OVERLOADED`.

**Cause.** A suspension was examined only when a batch was drafted, so its last 5 s began with the next message.

**Failed attempt.** Examining it at every step was not enough. It also waited for responses to a later check, which an idle node never sends.

**Fix.** It is examined at every step, and its last 5 s begin once the node's own batches are delivered.

**Test.** `d6_suspension_ends_while_the_node_is_idle` failed on the old code and with the first attempt.
