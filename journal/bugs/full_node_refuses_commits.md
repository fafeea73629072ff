# full_node_refuses_commits

Found by a model tester of the clients, and by two others.

- **Symptom.** A full node refused every small commit of its only holder, so a consumer that waits for its commits never drained it.
- **Cause.** Each commit was a log record, so a full node took only those that passed one of 64 frontiers.
- **Fix.** Maintenance saves the other commits in `cursors`, which it replaces. They move to the log once they release data or space
  returns. A reserve in the log was rejected, since enough small commits exhaust any reserve.
- **Test.** `g4_full_node_stores_any_number_of_small_commits_in_bounded_space`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). Such a commit takes four syncs.
