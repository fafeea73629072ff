# Bug: rejoin_refuses_own_archive (open)

Found by a model tester of the fix of [restore_with_deletions_accepts_bare_mount](bug-restore_with_deletions_accepts_bare_mount.md), which causes it.

**Symptom.** The archive was empty at a recovery, the next start was a `--rejoin`, and the archive was mounted late. The node then refused its own
archive and uploaded nothing, also after a restart. Nothing was lost, so that fix stays.

**Cause.** The archive stays provisional for the whole run that recovers, because the archiver does not learn when the recovery ends.

**Fix.** None was attempted. The end of the recovery should end the provisional state.

**Test.** `tests/known_bugs/scripts/rejoin_refuses_own_archive.py` is expected to fail.
