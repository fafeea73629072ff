# Bug: restore_deletes_backup_history

Found by a model tester of the operator's tools.

**Symptom.** The runbook said that a backup keeps history that the peers have deleted. With the peers' budget, the restored node deleted
that history during its catch-up.

**Cause and fix.** The recipe was incomplete: a node keeps released messages only within its budget and `replay_retention`. It now says
to raise both first. In the tester's run with a doubled budget, the node served all 1,500 messages.
