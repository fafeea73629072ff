# Bug: earliest_fails_during_deletion

Found by a model tester of the clients.

**Symptom.** 26 of 1,500 filtered `subscribe --from earliest` commands failed while the node was deleting, and advised that very
flag.

**Cause.** The node resolves the start for its first response, and can delete more before its first read. The client's retry
omitted the flag.

**Fix.** The client keeps the flag if the deletion directly follows a first response without messages. Keeping it until the
first message was rejected, because a subscription that has run for hours without a match would then skip a deleted one
silently.

**Test.** `only_a_deletion_before_the_first_read_is_skipped_again` fails without the fix. All 500 commands of the tester's
script succeed.

**Cost.** None expected; not measured.
