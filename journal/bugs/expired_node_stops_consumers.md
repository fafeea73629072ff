# Bug: expired_node_stops_consumers

Found by a model tester of the operator's tools.

**Symptom.** While one node's TLS certificate was expired, its firm's consumers could not start, and a subscriber ended when the
other node restarted.

**Cause.** Every invalid certificate of a node counted as the client's wrong configuration, which overrides the other nodes'
results.

**Fix.** A node whose certificate is outside its validity counts as unreachable.

**Test.** `node_with_an_expired_certificate_counts_as_unreachable` failed before.

**Cost.** A client whose only node has an expired certificate fails at its timeout, and not at once.
