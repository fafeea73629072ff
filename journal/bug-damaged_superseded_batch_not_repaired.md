# Bug: damaged_superseded_batch_not_repaired (open)

Found by a model tester of the fix of [recovering_sibling_blocks_producer](bug-recovering_sibling_blocks_producer.md), of which it is a remainder.

**Symptom.** One byte changed in a node's record of its absent sibling's superseded batch. That batch's producer got `RECOVERING` until the
sibling returned, and `status` showed no damage.

**Cause.** A failed `Query::LoadBatch` is only logged. The scrub and the repair cover delivered batches.

**Fix.** None was attempted. The node should fetch the batch from a peer that has acked it.

**Test.** `tests/known_bugs/scripts/damaged_superseded_batch_not_repaired.py` is expected to fail.
