# Bug: rejoin_refuses_own_archive

Found by a model tester of the fix of [restore_with_deletions_accepts_bare_mount](restore_with_deletions_accepts_bare_mount.md), which caused it.

**Symptom.** The archive was empty at a recovery, the next start was a `--rejoin`, and the archive was mounted late. The node then refused its own
archive and uploaded nothing, also after a restart. Nothing was lost.

**Cause.** The archive stayed provisional for the whole run that recovered, because the archiver did not learn when the recovery ended.

**Fix.** That of [lost_disk_accepts_stale_archive](lost_disk_accepts_stale_archive.md): the first check that passes after the recovery's
end also ends the provisional state.

**Test.** `g3_rejoin_after_a_recovery_continues_the_archive`.

**Cost.** A node that recovers its whole history onto a bare mount point, and then deletes from its log, needs `--adopt-archive` when the
volume is mounted. Before, it needed that only after a restart.
