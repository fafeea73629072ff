# full_volume_after_consumer_commit

Found by a model tester of storage, in 1 of 6 runs on an overloaded machine. Pauses of 2.5 s while another program fills the volume reproduced it.

- **Symptom.** A volume was full while a consumer held the data. After its commit, the node had no spare, deleted nothing and stayed `DISK_FULL`.
- **Cause.** `free_space` runs whenever a maintenance request is 2 s late, also after a pause. It removed the last spare, which is the reserve for
  a deletion, and the other program took that space.
- **Fix.** It removes that spare only if a deletion is due, as a step does, or if the log waits for space. No request arrives in that case,
  so keeping the spare would block the node.
- **Test.** `late_request_on_a_full_file_system_keeps_the_last_spare` failed without the fix. No test covers the case of a waiting log.
  The tester's script with the pauses failed before the fix and passed after it, in one run each.
- **Cost** (reasoned, not measured). None.
