# new_producer_waits_for_large_peer

Open. Found by a model while it fixed [`producer_limit_blocks_chain`](bug-producer_limit_blocks_chain.md), of which it is the remainder.

- **Symptom.** Three nodes have 256 MiB, and one has 12 MiB. After 13,000 producers of node 0, a large peer is paused, and node 0 signs a batch with a
  new producer. Its existing producers get no receipt until that peer resumes.
- **Cause.** The small peer acks no new producer of that chain, and the quorum now needs it. A signed batch cannot be withdrawn. From the
  code, not run: a liar that announces a large capacity and withholds its acks has the same effect, and so has a capacity that falls by half.
- **Rejected fixes** (reasoned, not built). With the minimum over all peers, one liar limits every firm to 1,024 producers. If a peer acked
  whatever `f+1` nodes have acked, a lying sender and one honest node with a large budget could fill all smaller disks for good.
- **Test.** `tests/known_bugs/scripts/new_producer_waits_for_large_peer.py`, expected to fail.
