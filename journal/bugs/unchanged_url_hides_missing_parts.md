# Bug: unchanged_url_hides_missing_parts

A lead from the fix of [archive_copy_without_parts](archive_copy_without_parts.md), which a model then showed on real processes.

**Symptom.** A copy with indexes but no parts replaced the archive behind an unchanged `url`. The node deleted its intact log, and served
0 of 5,000 messages. That happened after it had reported the bare mount point, after a swap between two requests, and after a swap while it was stopped.

**Cause.** Only a start verified the parts, and only at a new `url`, with an adoption or after a mismatch.

**Fix.** A mismatch also makes the running node verify them. At its start, before each upload and once a minute, the node looks for the last part of
the newest chunk. If that and the last part of one of eight predecessors are missing, it counts as a mismatch. At an unchanged `url`, an
incomplete chunk makes the node upload the log again without an adoption. An error would stop the repair of lost parts from peers.

**Tests.** `g3_parts_are_verified_once_a_missing_archive_returns`, `g3_copy_without_parts_is_detected_before_an_upload` and
`g3_copy_without_parts_is_detected_at_a_start_with_an_unchanged_url`. Each fails without the fix.

**Cost.** Each upload reads one more index and the metadata of one part. Once a missing archive returns, even after a second, the node
downloads the compressed size of its log before it uploads, releases or deletes again, so a node at its budget refuses publishes meanwhile.
Not measured on a remote store.

**Failed attempt.** The check first downloaded that part, so a stalled read delayed an upload by 120 s, and the tests in `stalled_archive.rs`
failed in 4 of 11 runs.

**What remains.** A swap that no request sees, to a copy that has the sampled part, is left to the scrub, like any object that the store loses.
Reading each chunk again before its deletion would add a download of everything and stop deletions in each outage, and the object could still
disappear a moment later. That was not built.
