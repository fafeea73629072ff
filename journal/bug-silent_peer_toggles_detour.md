# Bug: silent_peer_toggles_detour

Found by a model developer in the simulator.

**Symptom.** Beside silent nodes, sources are replaced without end: about 190 times a second in a committee of 13 with 4 silent
nodes, and 470 times in one of 22 with 7. The rate does not grow, the feeds are empty, and latency is normal.

**Cause.** If a node's partner in a region is silent, only the direct acks arrive from there. Each ends the region's detour, which
starts again before the next one (`relay/detour.rs`). Each change costs two relay requests.

**Fix.** None; the bug is open. Not attempted: after a detour that a direct ack has ended, start none until a feed from that region
has had a message.

**Test.** `sources_stop_changing_beside_a_silent_node` is expected to fail.
