# replaced_generation_blocks_new_disk

Found by a model tester of storage. The fix of [`replaced_generation_reports_lost_index`](replaced_generation_reports_lost_index.md) caused it.

- **Symptom.** The last index of a replaced generation was lost, and `status` had no error. After the next disk loss, the node refused the whole archive
  until an adoption, although the newer generation had every message.
- **Cause.** The scrub and the repair skipped that index, but a new disk reads the last index of every generation.
- **Fix.** They check and rebuild each generation's last chunk. The discovery cannot skip it instead, because only that index shows what its generation held.
- **Test.** `g3_last_index_of_a_replaced_generation_is_rebuilt_for_the_next_disk` failed without the fix.
- **Follow-up.** The search for a retried message then read that index too, and failed while it was lost. It now skips a replaced generation:
  `retry_needs_no_index_of_a_replaced_generation`.
- **Cost** (reasoned). If that index cannot be rebuilt, `status` asks for an adoption, as the next disk would.
