# transient_read_error_discards_log

Found by a model tester of the running system.

- **Symptom.** Two nodes shared a storage system that failed reads during one start. Both set their intact logs aside, and the
  committee stayed stopped. 7fc9b6a had only exited.
- **Cause.** The fix of [`bad_sector_stops_node`](bad_sector_stops_node.md) made `EIO` damage everywhere, also where damage ends the log.
- **Fix.** The directory records each failed read. A start that has had one marks no loss and removes no spare, which may be the newest
  segment; it exits. `--restored` lets it continue. It keeps unreadable shard and outline files for the next start, and formats nothing
  while a segment's header is unreadable. Testing only the last error was rejected: a failed read of an index, a manifest or a
  patch shows as other damage. So were retries, since no number of them tells an outage from a bad sector.
- **Test.** `s1_start_discards_nothing_after_a_failed_read_unless_it_is_told_to`, `unreadable_segment_with_the_name_of_a_spare_is_not_removed`,
  `directory_is_not_formatted_while_its_only_identity_is_unreadable`, `shard_and_outline_files_outlast_a_start_that_cannot_read_them`.
  Each failed with its part of the fix disabled. The tester's script, which failed before, passes.
- **Cost** (reasoned, not measured). A bad sector in the records that a start replays needs an operator. A shard or outline file that stays
  unreadable keeps its space. A running node still drops a shard or an outline file at its first failed read, and fetches it again.
