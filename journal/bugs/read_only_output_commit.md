# Bug: read_only_output_commit

Found by a model tester of the clients.

**Symptom.** With a standard output that was open only for reading, `subscribe --consumer` wrote nothing, committed everything and
exited 0.

**Cause.** Rust's `Stdout` reports `EBADF` as a success, and `fsync` accepts such a descriptor.

**Fix.** Commands that print JSON lines refuse such an output before they start.

**Test.** `inherited_file_is_repaired_and_a_read_only_one_is_refused`.
