# Bug: java_close_deadlock

Found by a model tester who used the Java client from its manual.

**Symptom.** Two producers each had an action that closed their client after a failure. When both failed together, both actions hung, and so did
every later `close` of that client.

**Cause.** `Producer.close` joined the producer's completion thread unless it ran on that very thread. Each action joined the other's thread.

**Fix.** `close` does not wait on any completion thread. The queued messages still get their outcomes.

**Test.** `actionsOfTwoProducersCanCloseTheirClient`.
