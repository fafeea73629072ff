# Bug: replaced_generation_reports_lost_index

A lead from the fix of [archive_copy_without_indexes](archive_copy_without_parts.md), shown by a storage test.

**Symptom.** The node had uploaded its log again to a copy that lacked indexes. `status` still reported a lost index, and asked for an adoption.

**Cause.** The scrub, the repair and the search for a retried message visited every generation, also one that a newer one had replaced.

**Fix.** They skip a generation if a newer one has all its deliveries. It stays in the layout, so an adoption can still use it.

**Test.** `g3_lost_indexes_of_a_replaced_generation_cause_no_error`.

**Cost.** Damage in a replaced generation is no longer found or repaired in the background.
