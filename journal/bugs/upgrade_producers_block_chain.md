# upgrade_producers_block_chain

Fixed while all producers fit in a quarter of the capacity; open beyond that. Found by a model tester of storage. The fix of
[`failover_producers_block_chain`](failover_producers_block_chain.md) lowered the count at which it shows.

- **Symptom.** Four nodes had 12 MiB each. Under 7fc9b6a, node 0 had 4,200 producers and an uncertified batch with one more. After the upgrade, no peer
  acked that batch, and the existing producers got no receipt. Nothing was lost.
- **Cause.** 7fc9b6a signed without this limit, and a peer's is now about 3,750. The overdraft needed `f+1` acks, and only the sender had acked.
- **Fix.** The sender's ack suffices for the overdraft while the producers of all chains are within twice the quota. Each chain counts with at least
  its sender's limit, so chains that grow within their limits do not change the answer.
- **Tests.** `d4_signed_producer_beyond_every_peers_limit_is_acked_within_the_total_quota` failed without the fix. The tester's script passes.
- **Cost** (reasoned). The chain waits 2 to 3 s. With equal budgets, a lying sender now gains 1,024 producers at each start of its peers, until that total is reached.
- **What remains** (calculated). A chain with over `n+1` times its limit, about 9,400 producers here, still waits for larger budgets. So does one over a peer's
  limit whose pending batches add over 1,024. A peer cannot tell such a batch from a liar's, and a finite disk must stop at some count. The changelog has
  an upgrade step, and the protocol test `upgrade_producers_block_chain` is expected to fail.
