# Bug: shared_descriptor_partial_line

Found by a model tester of the clients.

**Symptom.** In `while :; do rivenhall subscribe --consumer ...; done > FILE`, a run appended its first message to the partial line of
the previous one, and committed it.

**Cause.** The repair of the last line needed `O_APPEND`.

**Fix.** It also runs if the offset is at the end of the file.

**Test.** `inherited_file_is_repaired_and_a_read_only_one_is_refused`.
