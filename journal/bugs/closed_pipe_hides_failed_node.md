# Bug: closed_pipe_hides_failed_node

Found by a model tester of the command line's fixes.

**Symptom.** `retention reinstate` exited 0 without a message although one node was down, if the reader of its output had exited.

**Cause.** A closed pipe ends a command with status 0, and did so before the nodes' errors were examined. `abandon` has the same code.

**Fix.** A node's error takes precedence.

**Test.** `closed_pipe_hides_no_failure_of_a_retention_command` failed on the old binary. The tester's script now passes.
