# Bug: conflict_reported_as_unknown

Found by a failure of `restarted_node_refuses_a_number_that_its_sibling_has_used` on a busy machine.

**Symptom.** Through a restarting node, `publish` reported a `SEQUENCE_CONFLICT` with status 4 instead of 3, and without the next
free number. The test's steps showed it in 4 of 6 runs on a release build.

**Cause.** A temporary refusal, here `RECOVERING`, said that the number was used, possibly by an earlier process with the same
content. The producer kept that doubt after a node had compared the content.

**Fix.** The window keeps uncompared numbers apart from those that an attempt has left in flight, and a conflict clears only the former.

**Test.** `conflict_after_a_temporary_refusal_of_a_used_number_is_refused` failed on the old code.

**Cost.** None.
