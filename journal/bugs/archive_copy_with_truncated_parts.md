# Bug: archive_copy_with_truncated_parts

A lead from the fix of [archive_copy_without_parts](archive_copy_without_parts.md), shown by a storage test.

**Symptom.** After a move to a copy with truncated parts, the node deleted its intact log, and a replay failed.

**Cause.** The check of a copy only listed the parts' names.

**Fix.** It reads the parts and compares their hashes. A retry starts with the chunk that failed, so a refused copy is not downloaded every second.

**Test.** `g3_copy_with_truncated_parts_is_completed_before_the_log_is_deleted`.

**Cost.** A start at a new `url`, with an adoption, or after a mismatch downloads the compressed size of the log once. The node uploads, releases
and deletes nothing meanwhile. Not measured.
