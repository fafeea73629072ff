# disk_full_without_holder

Found by a model tester of the clients.

- **Symptom.** Just after the holder returned, `DISK_FULL` named nobody and advised freeing the file system.
- **Cause.** Fullness came from the last maintenance report, and the holders from the present.
- **Fix.** Once the holders that the report waited for have caught up, publishes wait for the next step.
- **Test.** `g4_node_is_not_full_between_the_last_release_and_the_next_maintenance_step`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). None.
- **Remainder.** A model tester of the core saw it once more, on a peer of a node that had rejoined. By reading, a reinstated holder can hold stable data,
  so the stable heights did not show that a step had waited for it. The replica now remembers whether it had a holder at the step's request.
  `g4_release_of_stable_data_by_a_reinstated_peer_does_not_blame_the_file_system` failed without that. The tester's run was not repeated, so it may have had another cause.
