# Bug: port_swap_blocks_revocation

Found by a model tester of the fixes to the readers.

**Symptom.** After the ports of `listen.grpc` and `listen.http` were swapped, SIGHUP applied nothing, so a revoked client kept
its access.

**Cause.** `reload.rs` compares a new address only with the same listener's socket, and a failed bind ends the reload.

**Fix.** A new address is compared with all three sockets. If it overlaps one, the reload applies everything else and logs that
the listener needs a restart.

**Test.** `swapped_ports_block_no_revocation` failed with `AddrInUse`.

**Cost.** None. A port that another process holds still fails the whole reload, with an error in the log.
