# Bug: consumer_stuck_after_lost_disk

Found by a model tester of the operator's tools.

**Symptom.** `subscribe --consumer` exited during a disk replacement of 35 s. Each restart then failed with "deleted", although it had every message.

**Cause.** The runbook asked to keep consumers running, which the command cannot do for over 30 s without a node. The committed cursor was only on the lost disk.

**Fix.** The runbook says to resume with the consumer's own cursor. Raising the node's cursor to the snapshot was rejected: a new disk cannot know
whether the consumer had been abandoned or declared, so that could hide a gap.

**Test.** The tester's script, with the restart changed as the runbook says. No test in the repository runs it.
