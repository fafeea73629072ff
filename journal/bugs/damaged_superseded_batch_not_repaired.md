# Bug: damaged_superseded_batch_not_repaired

Found by a model tester of the fix of [recovering_sibling_blocks_producer](recovering_sibling_blocks_producer.md), of which it is a remainder.

**Symptom.** One byte changed in a node's record of its absent sibling's superseded batch. That batch's producer got `RECOVERING` until the
sibling returned, and `status` showed no damage.

**Cause.** A failed `Query::LoadBatch` was only logged. The scrub and the repair cover delivered batches.

**Fix.** After a failed read, the node asks each connected peer for the batch (`fetch/refetch.rs`), and accepts the one whose header it holds in memory.
If none supplies it, the next publish tries again.

**Limit.** The record itself is not rewritten, and `status` does not count it while it is undelivered. The node logs each failed read.

**Test.** `d6_damaged_superseded_batch_is_copied_from_a_peer` fails without the fetch. The tester's script failed before and passes.
