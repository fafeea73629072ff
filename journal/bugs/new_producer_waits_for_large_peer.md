# new_producer_waits_for_large_peer

Fixed for up to 1,024 new producers; open beyond that. Found by a model while it fixed [`producer_limit_blocks_chain`](producer_limit_blocks_chain.md), of which it is the remainder.

- **Symptom.** Three nodes have 256 MiB, and one has 12 MiB. After 13,000 producers of node 0, a large peer is paused, and node 0 signs a batch with a
  new producer. Its existing producers get no receipt until that peer resumes.
- **Cause.** The small peer acks no new producer of that chain, and the quorum now needs it. A signed batch cannot be withdrawn. From the
  code, not run: a liar that announces a large capacity and withholds its acks has the same effect, and so has a capacity that falls by half.
- **Rejected fixes** (reasoned, not built). With the minimum over all peers, one liar limits every firm to 1,024 producers. If a peer acked
  whatever `f+1` nodes have acked, a lying sender and one honest node with a large budget could fill all smaller disks for good.
- **Fix.** The second rejected rule, with a bound. A peer that is over its limit acks a batch that `f+1` nodes have acked and that has had no
  certificate for 2 s, for at most 1,024 new producers per chain and start. The wait keeps ordinary traffic from using that overdraft up.
- **Tests.** `d4_small_peer_acks_a_bounded_number_of_new_producers_of_a_stalled_chain` and
  `d4_small_peer_acks_no_new_producer_that_only_its_sender_has_acked`. The original script, with one new producer, passes.
- **Cost** (reasoned). The chain waits 2 to 3 s. A lying sender that one honest node has space for gains 192 KiB at each start of a smaller peer.
- **What remains.** More new producers may be in flight, or a liar may announce a large capacity and withhold its acks for good. A sender
  cannot tell a small honest peer beside a lying large one from a lying small peer beside honest large ones. If it refuses, one liar limits
  every firm; if it signs, a finite disk must stop acking at some count. Two designs would end that, and neither was built. A limit from the committee
  file alone gives either a minimum budget of 6 GiB or every node the limit of the smallest valid budget, and both break released deployments.
  A batch that can be withdrawn needs an opening (S5) without a disk loss, and final refusals for its messages.
  The protocol test `new_producer_waits_for_large_peer` is expected to fail. A script with 1,500 concurrent new producers was
  inconclusive: on a debug build and an overloaded machine, it passed twice and timed out three times, twice with an unresponsive sender.
