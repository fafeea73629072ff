# Bug: added_archive_refused_after_restart

Found by a model tester of the operator's tools.

**Symptom.** A node that had once taken a snapshot got its first archive, which was unreachable at the first start. After a restart it asked for
`--adopt-archive`, and held all data.

**Cause.** A snapshot, a declared archive and no layout file counted as a recovery during an outage of the archive.

**Fix.** The layout file [now records](lost_disk_accepts_stale_archive.md) such a recovery. The inference remains for the directories of
earlier releases, and only if their log shows archived batches.

**Test.** `g3_archive_that_is_added_after_a_snapshot_may_fail_at_its_first_start`.

**Cost.** A node that recovered under an earlier release, and has never reached its archive since, accepts a bare mount point at its upgrade.
