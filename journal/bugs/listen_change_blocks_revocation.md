# Bug: listen_change_blocks_revocation

Found by a model tester of the operator's tools.

**Symptom.** While a change of `listen.grpc` to 0.0.0.0 awaited its restart, every reload failed, so a revoked client kept its
access.

**Cause.** The new address collided with the node's own socket, which failed the whole reload.

**Fix.** The socket is kept, and its key is reported as needing a restart.

**Test.** `address_that_needs_a_restart_blocks_no_revocation` failed before.

**Cost.** None.
