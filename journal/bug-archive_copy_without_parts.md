# Bug: archive_copy_without_parts

Found by a model tester of the operator's tools.

**Symptom.** After a move to an interrupted copy that had the indexes but no parts, the node deleted its intact log, and served none of
5,000 messages. `--adopt-archive` changed nothing.

**Cause.** A chunk counted as archived by its index alone, and the scrub was slower than the deletion.

**Fix.** At a new `url` or an adoption, the node lists the parts of the chunks that overlap its log. If records are missing, it uploads the
log again as a new generation. That needs an adoption if the archive also has older history, because the operator still has the original then.

**Test.** `copy_without_parts_is_completed_before_the_log_is_deleted`.

**Cost.** One index read per chunk of the log, before the first upload at such a start. Not measured.

**What remains.** Truncated parts, parts of older chunks, and a copy behind an unchanged `url` without an adoption are left to the scrub. So are all
parts, if the node stops between saving the new `url` and its first upload.
