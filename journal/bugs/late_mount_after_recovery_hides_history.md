# Bug: late_mount_after_recovery_hides_history

Found by a model tester of the operator's tools.

**Symptom.** A node recovered without a snapshot while its archive was unmounted, uploaded to the mount point and deleted its log. Once the volume
was mounted, it served 110 of 710 messages without an error.

**Cause.** Any archive with a chunk could replace a provisional one, and the provisional state lasted until a restart.

**Fix.** That of [lost_disk_accepts_stale_archive](lost_disk_accepts_stale_archive.md). A replacement must reach the start of the log.

**Test.** `g3_archive_that_is_mounted_after_deletions_must_reach_the_log`. It fails if the provisional state outlasts the recovery and
`raise_min_end` does nothing. Either half of the fix alone passes it.

**Cost.** The node reports the mismatch, and cannot merge the two archives. The one on the mount point has the whole history.
