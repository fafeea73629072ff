# backup_holds_unsynced_vote

Found by a model that read the fix of [`restore_creates_evidence`](restore_creates_evidence.md). It was not shown on real processes.

- **Symptom.** A copy of a running node can hold a commit that a power loss then undoes. If the node votes otherwise afterwards, a restore brings back
  an ack, and possibly a delivery that counts it, which contradict what the node has signed since.
- **Cause.** A start keeps every readable record, which is right only for the node's own disk.
- **Fix.** With `--restored`, it drops the records that neither `sync-mark` nor a later record proves synced. A backup of 7fc9b6a has no
  mark, and stays whole.
- **Test.** `s3_restored_backup_drops_a_commit_that_was_not_synced` failed with the fix disabled.
- **Cost** (reasoned, not measured). One commit is fetched again.
- **Backups of 7fc9b6a** (reasoned; not changed). Only a later commit proves one of theirs synced. Dropping the last commit of every such backup would
  lose deliveries that clients have seen and peers may have deleted. Keeping it needs a copy of a running node, a power loss before that
  commit's sync, and a sender that then offers another batch at the same height, to do harm.
