# Bug: port_swap_blocks_revocation

Found by a model tester of the fixes to the readers.

**Symptom.** After the ports of `listen.grpc` and `listen.http` were swapped, SIGHUP applied nothing, so a revoked client kept
its access.

**Cause.** `reload.rs` compares a new address only with the same listener's socket, and a failed bind ends the reload.

**Fix.** None yet; the bug is open. Not attempted: compare with all three sockets.

**Test.** `tests/known_bugs/scripts/port_swap_blocks_revocation.py` is expected to fail.
