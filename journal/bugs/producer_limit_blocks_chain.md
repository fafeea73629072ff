# producer_limit_blocks_chain

Found by model testers of storage and of the core, the latter as `producer_quota_blocks_chain`. The fix of `producers_fill_every_disk` caused it.

- **Symptom.** A node with 256 MiB, whose peers had 12 MiB, signed a batch after about 11,400 producers that no peer acked. Its whole chain stopped.
- **Cause.** The sender took its producer limit from its own capacity, and each peer from its own.
- **Fix.** A node whose capacity is too small for `max_producers` sends it on each connection and every 5 s.
  A sender uses the smallest capacity in its best connected quorum, so it
  stops at half of what that quorum acks. A notice like `ShareExceeded` would come too late: one measurement interval can add more producers than
  the margin, and no deletion frees them. The minimum over all peers would let one liar limit everyone to 1,024 producers.
- **Tests.** `d4_sender_refuses_new_producers_that_no_quorum_has_capacity_for` and
  `d4_small_capacity_of_one_peer_limits_producers_only_while_a_quorum_needs_that_peer` failed without the fix. Both testers' scripts pass.
- **Cost** (reasoned, not measured). One new frame in wire version 4, per peer and 5 s, from nodes below about 8 GiB. A large budget
  no longer allows more producers than a quorum's.
- **First attempt.** Every node sent the notice, also with a capacity that limits nothing. The frames changed the simulator's schedules, and
  `distant_followers_catch_up_with_a_sender_that_is_faster_than_one_fetch` and `starved_node_gives_up_relaying_before_it_falls_behind` failed,
  the latter with a p99 of 971 ms. Without needless notices they have their old schedules, which fixes neither weakness. The first
  [fails with other seeds](follower_never_catches_up.md) without any notice too. The second was not run with other seeds.
- **Open.** [`new_producer_waits_for_large_peer`](new_producer_waits_for_large_peer.md).
