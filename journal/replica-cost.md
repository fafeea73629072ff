# The replica's CPU time at 64 nodes

## Problem

Under the reference load a replica receives 6,300 acks and 6,300 batches a second, and the whole process may use one core.
Each ack has 64 tips, so reading every tip once is 400,000 reads a second. But `advance` scanned 64 signers on each of 64
chains, again after any delivery: at least 20 million reads at 5,000 calls a second.

## Method

```sh
cargo run --release -p rivenhall-simulation --example replica_cost -- --repetitions 12
```

It feeds one replica signed traffic with the delays of the 8 regions, and advances it every 200 µs. The figures are thread CPU
time in three alternating runs, at `opt-level=3` without LTO. The 8-core machine was shared, at a load of about 30, and shorter
runs of one binary differed by a factor of 2. Only the first row's distance from the others is beyond that noise.

| Change, each on top of the previous | Cores |
|---|---|
| None | 0.182, 0.198, 0.197 |
| A work list of chains, and a count per chain of the signers above its certified height | 0.176, 0.134, 0.140 |
| Delivered heights and the release frontier updated in place; signers without a new tip skipped | 0.092, 0.125, 0.112 |
| Repair compares tips with the stored branch every 100 ms, not at every scan | 0.119, 0.095, 0.107 |

The last row rests on a profile, in which that comparison took about a tenth of the replica's samples. It delays the discovery
of a fork at equal heights by up to 100 ms.

A chain enters the work list through the records that change it, in one exhaustive `match`, so a new kind of record cannot be
forgotten. A chain with a blocked batch simply stays on the list. Indexing it by what it waits for would need one index each for
dependencies, requirements, queries and disk space.

## Fewer stored acks: not kept

A quorum takes each signer's newest ack, so 6,168 of 6,300 acks a second reach the log: 15.8 MB/s beside 104 MB/s of batches.
`experiments/logged-acks.patch` (base commit `49657c8`) takes an earlier ack that is already in the log whenever it suffices. I
expected it to halve the bytes. It gave 5,304 acks and 13.6 MB/s, at 0.125, 0.123 and 0.103 cores against the third row. That is
2% of the log, which does not pay for a second path in the code that forms certificates. Probably nearly every region supplies
the last votes of some chain, and a last vote is always the newest ack.

Quorum and delivery records looked large, with 43 references per batch. They are 0.9 and 0.3 MB/s, and I left them.

## What remains

The profile is mostly cache misses: the first read of each ack, and 43 acks per quorum. The lateness check still copies all
claims, 64 KiB every 70 ms, which did not show at this size. Acks could share their digests in the log as they do on a
connection, but a certificate must be readable from single records.
