# Bug: evidence_voids_receipt

Found by a model tester of the core.

**Symptom.** A node issued a receipt for its sibling's message and stopped. Evidence against the sibling then arrived, and five
honest nodes that had acked the message did not deliver it.

**Cause.** An ack that lists a chain as forked is no vote, even for the tip that its signer had voted for before.

**Fix.** None yet; the bug is open. The remedy is that of [orphaned_message](bug-orphaned_message.md).

**Test.** `tests/known_bugs/scripts/evidence_voids_receipt.py` is expected to fail.
