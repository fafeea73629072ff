# unread_shards_fill_disk

Found by a model tester of storage.

- **Symptom.** Shard files whose reads failed with `EIO` at a start took 16 MB of a 24 MiB budget after all nodes had released them.
- **Cause.** The start kept such shard and outline files for the next one, and listed them nowhere. So nothing deleted them.
- **Fix.** Their content is unknown, but was delivered before the start. Shard files are deleted once that position is stable. Outline files
  are deleted once the base has reached it, and its horizon the last messages in it.
- **Tests.** `unreadable_shard_files_are_deleted_once_they_are_stable` and
  `d4_unreadable_outline_files_are_deleted_once_their_digests_are_released` failed without the fix. The tester's script passes.
- **Cost.** A running node does not read these files again. Until they are stable, they take space beside the shards that it rebuilds.
