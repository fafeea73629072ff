# repaired_damage_returns

Found by a model tester of storage.

- **Symptom.** One bit flipped on each of two nodes, and both reported it repaired. After a clean restart both cut their logs, and the committee had no quorum.
- **Cause.** A patch leaves the damaged record in place. Replay neither read patches nor passed the record, and nothing forced a checkpoint.
- **Fix.** The scrub reads every record that a start would read. At damage, maintenance seals the segment and writes a checkpoint
  beyond it, and only then counts the repair. Replay takes a damaged body from its patch, which covers data that 7fc9b6a repaired.
  Patches alone would not do: acks and commits have none. A start that must end the log renames the rest to `*.discarded`; no tool reads those.
  That left a repaired segment with [only one index file](lost_index_undoes_repair.md).
- **Test.** `file_damage::s1_*`, `records_after_damage_are_kept_until_the_recovery_has_ended`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). Up to 4 MiB/s more of background reads. Discarded files use the budget until it needs their space.
