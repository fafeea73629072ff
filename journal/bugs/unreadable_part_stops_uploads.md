# Bug: unreadable_part_stops_uploads

Found by a model tester of the fix of [unchanged_url_hides_missing_parts](unchanged_url_hides_missing_parts.md), which caused it.

**Symptom.** After a mount outage, one part whose read always failed stopped all uploads.

**Cause.** The verification of the parts now follows each outage, and it started again after every read error.

**Fix.** A chunk that fails to read twice, while the archive's ID is readable, counts as incomplete, so the node uploads its log again.

**Test.** `unreadable_part_stops_no_upload_after_an_outage`, which fails without the fix.

**Cost.** Two timeouts on one chunk during a verification cause an unnecessary upload of the log.
