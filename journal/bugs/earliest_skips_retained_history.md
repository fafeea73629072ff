# Bug: earliest_skips_retained_history

Found by a model tester of the clients. It is the rest of [earliest_skips_retained](earliest_skips_retained.md).

**Symptom.** A ready node had every message in an archive that took 1 s per request, and its sibling had deleted the old ones.
`subscribe --from earliest` exited 0 without the 8 archived orders.

**Cause.** The longest history only selected the first node to try. After a timeout or an error, the next node got `from_earliest` too.

**Fix.** After such a failover, the client compares the histories again. It keeps the new stream only if no reachable node retains more.
Otherwise it retries that node, with a growing call timeout.

**Test.** `failed_first_read_moves_the_earliest_start_only_to_a_node_that_retains_as_much` failed on the old code. The tester's script passes.

**Cost.** While the node that retains most responds but cannot read, the subscription fails as unavailable. The sibling's own profile still
starts later. An unreachable node does not count, as before.
