# unreadable_spare_stops_start

Found by a model that read the fix of [`transient_read_error_discards_log`](transient_read_error_discards_log.md), which caused it.

- **Symptom.** With a bad first sector in a spare, every start failed until `--restored`, although the file held nothing.
- **Cause.** The writer committed to a renamed spare without syncing the directory. After a power loss, any spare could be the newest segment.
- **Fix.** The first commit to a segment syncs the directory, so a start removes spares unread. Their numbers now start above 10^12. A lower
  number is from an earlier release, and is treated as before.
- **Rejected** (reasoned). `sync-mark` cannot rule out records in the spare, because it is not durable for acks.
- **Test.** `start_after_a_power_loss_needs_no_unreadable_spare` fails without either change. The test of a switch's cost now expects exactly one more sync.
- **Cost** (not measured). One directory sync per segment, which a commit waits for.
