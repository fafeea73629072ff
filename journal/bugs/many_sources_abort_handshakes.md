# Bug: many_sources_abort_handshakes

Admitted in [peer-handshakes](../decisions/peer-handshakes.md), and reproduced by a model developer.

**Symptom.** While 300 addresses kept connecting to a node's peer port, its three peers, behind a proxy with a delay, did not
connect within 26 s. One member with an IPv6 /48 has enough addresses.

**Cause.** With one pending connection per source, the oldest was aborted, and a distant member's always becomes the oldest.

**Fix.** A source's count is reduced by the members that are known there: by the first IPv4 and IPv6 address of their
`peer_address`, and by the source of their last handshake. Random eviction would not do, since survival falls exponentially with the
flood's rate.

**Test.** `connections_of_many_hosts_abort_no_pending_handshake_of_a_member` failed with an aborted handshake.

**Cost.** A node resolves the names of its lower peers once a minute. A member that dials from another address has no priority
before its first handshake with that process. The gRPC port has no list of addresses, so 2,048 sources can still abort a new
client's handshake there.
