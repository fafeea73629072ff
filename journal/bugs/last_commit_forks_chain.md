# last_commit_forks_chain

Found by a model tester of storage.

- **Symptom.** One bit flipped in a node's last batch. It signed another at that height, and its peers held evidence against it.
- **Cause.** Only a later record proved a commit synced, so damage to the last one passed for an interrupted write.
- **Fix.** After each sync, the writer stores the last index in the file `sync-mark`. If the commit has an own batch or a step of a
  recovery, it syncs that file before anything leaves. Three options were rejected by reasoning. Waiting for all peers after any torn tail
  makes a power loss need every node. Correcting one bit covers no other damage. A trailer in the segment is lost with a truncation.
  For other commits, the mark waits for writeback, so a power loss together with damage to the last of them can still go unnoticed.
- **Test.** `s1_damage_to_the_last_commit_is_not_a_torn_tail`, `own_batch_is_proven_synced_after_a_power_loss`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). One more write per commit, and one more `fdatasync` per commit with an own batch. A receipt waits for that sync too.
