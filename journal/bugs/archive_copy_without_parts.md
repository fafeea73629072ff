# Bug: archive_copy_without_parts

Found by a model tester of the operator's tools.

**Symptom.** After a move to an interrupted copy that had the indexes but no parts, the node deleted its intact log, and served none of
5,000 messages. `--adopt-archive` changed nothing.

**Cause.** A chunk counted as archived by its index alone, and the scrub was slower than the deletion.

**Fix.** At a new `url` or an adoption, the node lists the parts of the chunks that overlap its log. If records are missing, it uploads the
log again as a new generation. That needs an adoption if the archive also has older history, because the operator still has the original then.

**Test.** `copy_without_parts_is_completed_before_the_log_is_deleted`.

**Cost.** One index read per chunk of the log, before the first upload at such a start. Not measured.

**What remains.** Parts of older chunks, and a copy behind an unchanged `url` without an adoption are left to the scrub.
The second became [unchanged_url_hides_missing_parts](unchanged_url_hides_missing_parts.md).

## Two gaps in that fix

A model tester of the fix lost the log's messages in two more ways.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| `archive_copy_without_indexes` | The check skipped a chunk without an index. | Such a chunk counts as incomplete. | `copy_without_older_indexes_is_completed_before_the_log_is_deleted` |
| `restart_skips_part_check` | The new `url` was saved before the first upload, and a restart then checked nothing. | The layout file marks the archive as mismatched until that upload, and such a start checks again. | `restart_before_the_first_upload_checks_the_copy_again` |
