# failed_sync_is_retried

Found by a model tester of storage.

- **Symptom.** A node kept running after repeated EIO from the sync of a snapshot.
- **Cause.** Queries and index rebuilds only logged their errors.
- **Fix.** They pass a failed write or sync to the next step of maintenance, which stops the node.
- **Test.** `failed_sync_of_a_query_fails_the_next_step_of_maintenance`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). None.
