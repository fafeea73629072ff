# Bug: catch_up_over_limited_link

Found by a model tester of other systems' bug reports.

**Symptom.** A node that returned behind a link of 20 Mbit/s received 225 MB in 90 s, delivered 6 MB and fell further behind.

**Cause.** A request expired after 2 s while its response was arriving, and was repeated to the next peer. A trace showed a second
cause: a response's size is estimated from the last stored batch. With an estimate of zero, every peer was asked for 4 MiB of
every chain within 250 ms.

**Fix.** Each peer has a response time, and a transit time that runs from its oldest request or its last undelayed frame. All
fetch timeouts grow to three times the `f + 1`-th longest, so liars alone extend none. An expired request counts against the byte
budget while the longer timeout covers it, and a late range is used. A third concurrent request for a gap asks for one batch. The
repair of a damaged batch also waits for responses in transit before it gives up.

**Failed attempts.** Twice each peer's last response time left 1.36 copies at 13 nodes, because quick small responses overwrote
the samples. Without the transit times, the script still failed, with 60 MB delivered. Stretching the decay of all penalties made
a node that is short of CPU avoid its near peers, and failed an existing test; only the penalty for a timeout lasts longer now.

**Test.** `r5_node_behind_a_slow_link_catches_up_with_few_duplicates`: with an absence of 120 s, the old code received 1.38 copies
at 4 nodes and 1.37 at 13, and did not catch up in 120 s. The test now has 60 s for both.
`s1_batch_that_is_long_in_transit_is_a_patch` covers the repair. In one run each, the script caught up in 30 s with 75 MB for 70
MB delivered; 4 nodes at 4 Mbit/s took 95 s and 47 MB for 30; 22 nodes at 100 Mbit/s took at most 30 s and 205 MB for 121.

**Cost.** While honest peers are slow, a liar can hold a request for up to 2 minutes instead of 2 s. The first requests are still
repeated until `f + 1` peers are involved. Snapshot chunks are still requested again every 500 ms.
