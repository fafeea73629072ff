# Bug: silent_peer_toggles_detour

Found by a model developer in the simulator.

**Symptom.** Beside silent nodes, sources are replaced without end: about 190 times a second in a committee of 13 with 4 silent
nodes, and 470 times in one of 22 with 7. The rate does not grow, the feeds are empty, and latency is normal.

**Cause.** If a node's partner in a region is silent, only the direct acks arrive from there. Each ends the region's detour, which
starts again before the next one (`relay/detour.rs`). Each change costs two relay requests.

**Fix.** After a detour has ended, and until a source in that region sends a message, the timeout also covers the longest interval
between direct acks. The first idea was to start no detour at all in that state, which would have missed a later cut.

**Test.** `sources_stop_changing_beside_a_silent_node` fails without the fix, with 27 replacements a second.

**Cost.** If a region is cut off in that state, its detour starts 4 s later, or more above 64 nodes. Leases work meanwhile.
