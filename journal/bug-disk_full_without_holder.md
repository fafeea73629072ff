# disk_full_without_holder

Found by a model tester of the clients.

- **Symptom.** Just after the holder returned, `DISK_FULL` named nobody and advised freeing the file system.
- **Cause.** Fullness came from the last maintenance report, and the holders from the present.
- **Fix.** Once the holders that the report waited for have caught up, publishes wait for the next step.
- **Test.** `g4_node_is_not_full_between_the_last_release_and_the_next_maintenance_step`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). None.
