# Bug: restore_accepts_bare_mount

Found by a model tester of the operator's tools.

**Symptom.** With the archive's volume unmounted, a node restored a backup from before its archive, or restarted after a recovery in
which the archive had failed. It started a second archive on the mount point, and deleted its log.

**Cause.** Only a start on an empty disk doubted an empty archive, and that was saved only once the archive had answered.

**Fix.** An empty archive is provisional at every start that recovers or already had an archive, unless the disk has a layout for its URL.
The same tester noticed that a backup could keep that mark and reject its complete archive; one that reaches from the beginning to the
snapshot now passes.

**Test.** `recovery_during_an_outage_does_not_make_a_bare_mount_point_the_archive` and
`backup_from_before_the_first_deletion_accepts_its_complete_archive`.

**Cost.** A new archive that is added together with a restore needs `--adopt-archive` if the recovery takes a snapshot.
