# Bug: orphaned_message

Found by a model tester of the documented limits.

**Symptom.** Only one node received the quorum for a liar's message. Its application applied the message, and the node then lost
its disk. No honest node delivers it again.

**Cause.** A node shows a delivery while only its own disk has the certificate. Without the liars and that disk, q-f votes
remain, and another branch can have as many.

**Fix.** Rule B9; [confirmation](../decisions/confirmation.md) has the design and the cost. A receipt, a certificate, a message or a cursor
leaves a node only once q nodes have reported that delivery. `--remove-orphans` stays for cursors of earlier releases.

**Test.** `b9_no_read_shows_an_unconfirmed_delivery_also_after_a_restart`, `shown_message_survives_a_liar_and_a_lost_disk`, and
the simulator, which no longer excuses orphans.
