# Bug: upgrade_drops_lagging_hold

Found by a model tester of the operator's tools.

**Symptom.** Under 7fc9b6a, a consumer ended its abandonment by committing 150 of 300 messages. After the upgrade, the node listed it as
`blocking`, and deleted its unread messages.

**Cause.** That release's checkpoint does not say whose abandonment has ended, so the consumer counted as a new one, which holds nothing that is released.

**Fix.** In such a checkpoint, each consumer that has committed and lacks released messages counts as resumed. A first attempt did that at the
log's first confirmation, but the test showed that maintenance starts earlier.

**Test.** `g4_consumer_whose_abandonment_ended_before_an_upgrade_holds_what_it_lacks`, which fails without the fix.

**Cost.** A new consumer in the middle of its replay has the same state, so it also holds what it lacks. That can stop publishing until it has
caught up; reasoned. The changelog has an upgrade step.
