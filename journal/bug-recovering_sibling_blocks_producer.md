# Bug: recovering_sibling_blocks_producer (open)

Predicted by the model that fixed [superseded_batch_two_contents](bug-superseded_batch_two_contents.md), and shown by a model tester of that fix.

**Symptom.** A node announces a recovery with an uncertified batch, and stays away. Its sibling refuses that batch's producers until the node
returns. The refusal blames the healthy node.

**Cause.** The node's opening may still certify the batch, so its numbers stay taken. That fix stays, because the old bug was a second content.

**Fix.** None was attempted.

**Test.** `tests/known_bugs/scripts/recovering_sibling_blocks_producer.py` is expected to fail.

Simulator seed 205 fails too, and `scripts/test` expects that. A lying sibling announces an incarnation, and its seven acked batches are never
delivered. All three honest siblings still refuse the producer with `NumberUnconfirmed` 600 s later.
