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

## A node that lags

On 64 machines, a node that fell 0.5 s behind delivered nothing for seconds while its CPU use rose. Acks are small, so they stay on
time when batches are late. Each ack then made all 64 chains candidates, and each search walked 42 acks of 63 signers in vain.
`--batch-delay-ms` and `--stripe-delay-ms` reproduce it. Cores in the state machine, in three runs on a busy machine:

| Batches are late by | Before | After |
|---|---|---|
| Nothing | 0.044, 0.062, 0.067 | 0.050, 0.034, 0.044 |
| 0.6 s | 0.52, 0.43, 0.38 | 0.088, 0.176, 0.112 |
| 2 s, and every eighth by 2.2 s | 7.3, 6.5, 6.5 | 0.148, 0.083, 0.067 |

On an idle machine without IFMA the three rows went from 0.028-0.030 to 0.030-0.034, from 0.28-0.43 to 0.093-0.107, and from 6.3-8.7
to 0.045-0.071.

A failed search now records how many votes it lacked. The next one waits for that many votes for stored batches, a new batch or a change
of incarnations. It finds a signer's vote by interpolation, and a chain that waits for a missing batch leaves the work list. These three
were measured only together. Lagging still costs about twice as much as being live.

A temporary assertion compared every step with an exhaustive search. In 16 of 300 seeds it found a quorum that this search had not.
With signers whose tips fall (liars, or a truncation) left out, it found none in 400 seeds. Such a quorum waits for a later batch or ack.

The queues held 0.84 s of acks, so a node further behind had to fetch a certificate for every chain. An ack whose batches are missing
now stays for up to 3.4 s. A test shows the effect, and its gain on a cluster was not measured.

## Reading each ack once

The quorum search read every signer's ack again for each batch, with four cache misses per signer. Tips are now compared with the
stored batches on arrival. Cores in the state machine, each row on top of the previous, in three alternating runs on an idle machine:

| Change | 64 nodes, 20 ms | 1,000 nodes, 400 ms |
|---|---|---|
| None | 0.037, 0.033, 0.031 | 0.38, 0.41, 0.41 |
| One bit per chain and signer | 0.033, 0.031, 0.028 | 0.23, 0.29, 0.35 |
| The two changes below, which are outside the state machine | 0.033, 0.033, 0.032 | 0.25, 0.29, 0.27 |
| The claims updated in a loop of their own | 0.041, 0.031, 0.036 | 0.22, 0.23, 0.23 |
| Freshness counts claims before it selects one | 0.036, 0.036, 0.034 | 0.20, 0.20, 0.20 |

None of them shows at 64 nodes. At 1,000 nodes I also tried:

| Change | Cores before | After | Kept |
|---|---|---|---|
| Merkle levels hashed in place (decoding) | 0.286, 0.285, 0.299 | 0.271, 0.276, 0.291 | Yes. It is within the noise, but removes an allocation per level. |
| Tips compressed in two passes without a branch (encoding) | 0.045, 0.049, 0.056 | 0.048, 0.052, 0.051 | No. I had blamed mispredictions for the time of its cache misses. |
