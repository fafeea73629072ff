# Bug: orphaned_message

Found by a model tester of the documented limits.

**Symptom.** Only one node received the quorum for a liar's message. Its application applied the message, and the node then lost
its disk. No honest node delivers it again.

**Cause.** A node shows a delivery while only its own disk has the certificate. Without the liars and that disk, q-f votes
remain, and another branch can have as many.

**Fix.** None yet; the bug is open. Not attempted: let a receipt, a certificate, a message or a cursor leave a node only once q
nodes have reported that delivery. That costs a network delay and a sync.

**Test.** `tests/known_bugs/scripts/orphaned_message.py` is expected to fail.
