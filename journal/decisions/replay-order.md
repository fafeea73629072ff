# The order of a replay across generations

## Problem

An archive has one generation per disk, each in that disk's order. A replay divided the messages among them at *limits*, and omitted
a generation's batches beyond its limit. That assumed that a part of a causal order is one too, if it is closed under the headers'
dependencies. With copies it is not: a requirement is met by either copy, and a faulty header names neither. Four corrections had
accumulated (links of newer generations, derived links, crossing links and extended limits), and a
[wrong order](../bugs/replay_misorders_after_disk_losses.md) remained.

## Options

| Option | Result |
|---|---|
| Index the runs of all firms, so that the extension of a limit works for them | Not built. It costs memory in every index, and keeps a search per requirement. |
| Treat the limit as an `until`, and reorder as a bounded read does | Not built. An intersection of two delivered positions can lack both copies of a requirement, so no order need exist. |
| **Read a generation only after its base, and omit nothing** | Built. Every prefix of a generation is a causal order, because a node delivered it. |

The replay takes the newest generation whose base the cursor covers. It leaves once the cursor covers a newer base or the log's floor,
so without a disk loss it reads the same chunks as before.

Links now have one rule too. A generation has the links of all copies within its end. If the cursor is beyond that, or the read has an
`until`, the replay loads those with a copy outside it, from every source. Before, only newer generations counted. The comparison of
diverging generations (`divergence.rs`) remains as one of those sources, because no log has ever stored its links.

## Costs

- A replay may now reach a batch that the new log has not confirmed yet, and waits for it. An unconfirmed batch of a forked chain might never
  return, so the archiver now uploads only confirmed deliveries. An archive of an earlier release can have such a batch. It precedes a needed one
  only if a later disk delivered both again and was lost too; a replay then waits, and shows nothing wrong.
- If an archive starts late, and a later snapshot is neither before nor after that start, `earliest` is now one of the two, and not their intersection.
- Which copy of a retried message is shown changed in two tests: now always the first of the generation that is read.

## The check

`reader/order_check.rs` runs before each batch of the cache, the log or the archive, and fails the read with `OutOfOrder`.

- **Dependencies.** The subscription remembers, by chain, a height that its cursor covers. A dependency above it costs one index lookup. This does not
  trust the source's order.
- **Previous numbers.** Only a producer that continues from a sibling can have its previous number on another chain. The check then searches the firm's
  unpassed deliveries that precede the batch in the source, of which there are normally none. It trusts that the node has delivered the previous number first.
- It does not decode messages, so a faulty sender's `requires` is not checked again. A batch that a bounded read shows ahead has its own, stricter test.

Rejected on paper:

- *Each producer's last shown number, per subscription.* That is up to `max_producers` entries, and is unknown after a resume or under a filter.
- *A search of all later segments for a lower number.* Beyond 4,096 producers the filters match everything, so each failover would load every index. With two contents under
  one number, it also fails correct reads.

## Results

| Run of the `bounded_reads` tests | Seeds | Result |
|---|---|---|
| With the new replay, and the second cause fixed | 0 to 3,999 | 4 seeds fail, from the third cause |
| With all three fixed | 0 to 4,799 | All pass |
| The same, with confirmation in causal order | 10,000 to 21,999 | All pass |

These runs include a new variant, in which the last disk has also deleted a prefix of its log. Seven new mutants, and three earlier ones of the
changed code, each fail a storage test. The simulator passed seeds 0 to 299.

The check's cost was sampled once with `perf`, in `node_cost --nodes 64 --rate 10000` with one subscriber and the `simulation` profile, at a load average
of 120. `check_order` had 0.09% of all samples, all index lookups of deliveries 0.02%, and the node's binary 36.7%. Filtered subscriptions need up to one lookup per chain
and matching batch, which was not measured.
