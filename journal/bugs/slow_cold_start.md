# Bug: slow_cold_start (fixed)

Found by a model developer in the simulator; [packet-loss](../decisions/packet-loss.md) has the first runs.

**Symptom.** One sender of 20 MB/s among 12 nodes in 4 distant regions has a p99 of 1,495 ms in seconds 5 to 7 after a cold start, against
a limit of 655 ms. Each batch then crosses regions 4.2 times. Nothing is lost.

**Cause.** Not the slow disk of that test: the earlier runs without it took as long to settle. The load fills half of a connection's window.

**Attempt.** The fix of [follower_never_catches_up](follower_never_catches_up.md) came from this case. The figure above is with its first two changes.
With the third, and with [reports through other peers](region_cut_withholds_receipt.md), the same seed has 2,770 ms and 5.3 copies.

**Test.** `distant_sender_of_20_mb_per_second_settles_beside_a_slow_disk` is expected to fail. It has the workload that
`node_with_a_tenth_of_the_needed_disk_speed_delays_no_other` had before it was spread over all senders.

**TCP's slow start is the cause.** With every simulated window open from the start, the same test has a p99 of 353 ms and 3.4 copies, instead of
1,408 ms and 4.2. A node now [opens its windows with padding](../decisions/cold-start.md), but only once a connection has carried a batch, and that takes 12 round
trips. The test starts its full load on new connections, and the simulator has no padding, so it still fails.

**Fix.** With the [new dissemination](../decisions/dissemination.md), an entry keeps its credit during slow start, and the same test has 378 ms and 3.0 copies.
