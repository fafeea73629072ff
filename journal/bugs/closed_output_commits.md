# Bug: closed_output_commits

Found by a model tester of the clients.

**Symptom.** `subscribe --consumer default >&-` exited 0 and committed messages that it had written nowhere.

**Cause.** Rust's runtime opens `/dev/null` for a closed standard descriptor before `main`, and a device takes a line at once.

**Fix.** A constructor runs before the runtime and opens `/` read-only for a closed input or output. The check for a read-only
output then refuses it. `publish` makes that check before it publishes anything.

**Rejected.** The runtime opens `/dev/null` with `O_RDWR` and a shell with `O_WRONLY`, but Python's `DEVNULL` is `O_RDWR` too.

**Test.** `closed_output_is_refused_and_nothing_is_committed` failed on the old code. So did the tester's script, which now passes.

**Cost.** `publish >&-` and `subscribe >&-` now exit 1. Other commands still ignore a closed output. One `unsafe` attribute.
