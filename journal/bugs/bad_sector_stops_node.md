# bad_sector_stops_node

Found by a model tester of storage.

- **Symptom.** EIO on a read of any one file stopped the node, even for a redundant copy.
- **Cause.** Each call site classified read errors itself, and only two took them for damage.
- **Fix.** `StorageError::from_read` classifies them once. A start still fails if both copies of a file are unreadable, or no identity is
  readable: a device that fails every read may return, and must not be formatted. The first version also
  [ended the log at a failed read](transient_read_error_discards_log.md).
- **Test.** `running_node_survives_damage_to_any_older_file`, `stopped_node_survives_damage_to_any_older_file`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). None.
