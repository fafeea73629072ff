# Bug: restore_with_deletions_accepts_bare_mount

Found by a model tester of the operator's tools.

**Symptom.** As in [restore_accepts_bare_mount](restore_accepts_bare_mount.md), but the backup had deleted a segment. The node wrote to
the mount point and deleted its log, and 700 to 860 messages ended in neither its log nor its archive.

**Cause.** Any deletion ended the provisional state of an empty archive, also one from before the backup.

**Fix.** A provisional archive must have everything before the log's floor, whether a snapshot or a deletion has raised that. It stays
provisional until a start that does not recover, so a deletion just before the snapshot ends nothing.

**Test.** `backup_with_deletions_does_not_take_a_bare_mount_point_for_its_archive`.

**Cost.** A new archive that is added together with a restore needs `--adopt-archive` if the backup has deleted anything.
