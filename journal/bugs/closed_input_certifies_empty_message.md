# Bug: closed_input_certifies_empty_message

Found by a model tester of the clients.

**Symptom.** `publish --producer orders <&-` certified an empty message as number 1 and exited 0. So did a write-only input.

**Cause.** Rust's runtime replaces a closed input with `/dev/null`, and `Stdin` reports `EBADF` as the end of the input.

**Fix.** A closed input [stays unreadable](closed_output_commits.md), also as `/dev/stdin`. `publish` checks standard input
before it publishes any file, and reads it as a `File`.

**Test.** `publish_with_an_unusable_stream_uses_no_producer_sequence` failed on the old code. So did both variants of the tester's
script, which now pass.

**Cost.** None.
