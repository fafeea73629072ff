# Bug: pipe_partial_line

Found by a model tester of the clients.

**Symptom.** `subscribe --consumer` was killed within a line of 100 KB. Its successor on the same pipe appended that message to
the fragment and committed it, so the message has no valid line.

**Cause.** A write to a full pipe is not atomic, and a new process cannot see what the reader has taken.

**Fix.** None yet; the bug is open. Considered, not built: always starting with a line feed would break every reader that parses
each line. Writing only what fits into the pipe's free space avoids fragments, but not for a line above the pipe's largest size,
by default 1 MiB.

**Test.** `tests/known_bugs/scripts/pipe_partial_line.py` is expected to fail.
