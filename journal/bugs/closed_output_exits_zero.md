# Bug: closed_output_exits_zero

Found by a model tester of the fix of [closed_output_commits](closed_output_commits.md).

**Symptom.** `digest`, `certificate get` and `status` exited 0 with a closed or read-only standard output, although their result went nowhere.

**Cause.** Rust's `Stdout` reports `EBADF` as a successful write.

**Fix.** `print_line`, which every such command uses, writes to a duplicate of the descriptor.

**Test.** `command_fails_if_its_result_goes_to_an_unusable_output` failed on the old code. There was no script.

**Cost.** Every command that prints now exits 1 with such an output, also if it has already taken effect.
