# failover_producers_block_chain

Found by a model tester of the core. The fix of [`producers_fill_every_disk`](producers_fill_every_disk.md) caused it.

- **Symptom.** Four nodes had 12 MiB each. Node 0 had 5,400 named producers, signed a batch with one more, and crashed. Its producers continued on
  its sibling. After its return, no peer acked that batch, and its chain stopped for good.
- **Cause.** A chain's limit was what the other chains left of a common quota, so it could fall below a batch that was already signed.
- **Fix.** The common quota is removed. Each chain has an equal part of the same total, as with `max_producers`. Its limit depends only on the
  capacity, and a peer's is twice that.
- **Rejected** (reasoned). With the other chains' counts at the batch's dependencies, or with the whole quota for each chain, `f` liars get `f` quotas.
- **Test.** `d4_new_producer_within_its_senders_limit_is_acked_however_other_chains_grow` fails with a mutant that shares the quota.
- **Cost** (calculated). Below 6 GiB, a single busy node may have `4/3n` of its former producers: about 1,800 instead of 5,500 in this case.
  The total is unchanged, and the default budget is not affected.
