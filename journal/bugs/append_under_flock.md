# Bug: append_under_flock

Found by a model tester of the clients.

**Symptom.** Under `flock FILE`, `subscribe --consumer >> FILE` appended its first line to a partial one, and committed it.

**Cause.** The repair was skipped if the file could not be locked or read.

**Fix.** Without the lock, the command terminates the partial line instead of removing it, which is safe beside another writer.
If it cannot read a non-empty file, it starts with a line feed.

**Test.** `appending_under_another_programs_lock_terminates_a_partial_line` fails without the fix. The last assertion of
`appending_removes_only_the_partial_line_of_a_killed_process` expected the corrupted line, and now expects the line feed. The
tester's script passes.

**Cost.** A file that the command cannot read gets one empty line per start.
