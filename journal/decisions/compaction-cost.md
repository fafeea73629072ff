# The cost and the pace of compaction

## Problem

With one node of 64 away at 100 MB/s, the others' p99 rose to 8 to 27 s. Compaction took 0.57 cores, a segment at a time, on all nodes
at once. This reproduces it on one machine:

```sh
cargo run --release -p rivenhall-simulation --example replica_cost -- \
  --interval-ms 20 --seconds 45 --repetitions 1 --commit-steps 50 --data-directory DIR
cargo run --release -p rivenhall-protocol --example shard_cost
```

## Why a node at first still computed all shards

[List decoding](shard-correction.md) has since removed that from the usual case.

The plan was to compute only the node's own shard. But 21 liars outnumber `k = 16`, and the 16 honest shards of 37 can be found without a
subset search only if honest holders vouch for each other. The common Merkle root does that, and needs the digests of all `n` shards.
None of the alternatives was built.

| Option | Why not |
|---|---|
| No root; decode, and check against the certificate | A failure names no liar. |
| A public linear fingerprint of the `k` parts | A liar solves for a wrong shard with the same fingerprint. |
| A linear fingerprint under each holder's secret key | Sound only if the key never leaves the holder, since a liar can ask as a reader. So a reader must upload disputed shards, 5 MB per holder that it asks. It also needs a new universal hash, and the root for existing files. It would save about 0.13 cores, and is the next step. |
| The sender computes the root | A lying sender gives each holder another, unless it is in the certified header. |
| Each holder hashes half of the other shards | The 16 honest holders need not lie in one half. |

## Changes

Three alternating runs on an otherwise unused machine, before the last two changes under [Pace and priority](#pace-and-priority):

| | Before | After |
|---|---|---|
| Maintenance while compacting, cores | 0.473, 0.453, 0.515 | 0.246, 0.269, 0.262 |
| Commits meanwhile, cores | 0.052, 0.051, 0.058 | 0.076, 0.081, 0.080 |
| Maintenance with no member away, cores | 0.016, 0.016, 0.020 | 0.015, 0.017, 0.014 |
| Encoding 2,233 KiB at 64 nodes, ms | 3.5, 3.6, 4.2 | 3.0, 3.0, 3.0 |
| Decoding and verifying it, ms | Not measured | 3.3, 3.4, 3.3 |

The rise in the commits' time is unexplained. The target of 0.1 cores is missed while a node compacts: encoding alone takes 0.14.
Only the first change was timed alone.

| Change | Effect |
|---|---|
| Encode in stripes of 5 KiB, and hash one shard per SIMD lane | 0.03 cores. The guess was half of the time, but BLAKE3 and the transform are bound by arithmetic, not by memory. |
| Log the fingerprints of batches whose messages average 1 KiB or more | Outlines no longer read, decode and hash every body again. The log grows by 1.5%. |
| Keep segments open, and read a record's header and metadata together | One or two system calls per record instead of six |
| Do not reload the last outline file to learn that it is too large to merge | One file less to decode per segment |
| Interpolate only the missing parts | The library's decoder took about 0.45 cores of a returning node. The work per byte grows with `k`: 9.8 ms per range at 256 nodes. |
| Sync a large file after each MiB | A commit queues behind 1 MiB instead of 5 to 10. |

In a profile, the rest is reading bodies (a sixth), assembling certificates (a ninth), outlines (a tenth) and one copy (a twentieth).

## Pace and priority

| Attempt | Result |
|---|---|
| An allowance per step, proportional to the missing free space | Filling a spare causes 32 steps in a row, which compacted two segments: up to 390 ms of CPU time at once. |
| Nice 5 for the one maintenance thread | `absent-member.toml` on 6 cores: p99 4,379 ms and 5 refusals, against 615 ms as released. Live work grows to fill the cores. |
| **A second thread at normal priority for urgent steps** | 722 ms and no refusal. An unprivileged thread cannot raise its priority again. |
| **A token bucket in time** | At most 120 ms at once, on a busy machine. Outlines and deletion are not paced. |
| **Three threads while urgent, from 9/32 free instead of 8/32** | Seconds of maintenance per second of log, on a busy machine: 0.21 and 0.35, against 0.50, 0.53 and 0.52. |

One run on 64 machines preceded the last two. With a node away for 60 s, p99 was 484 ms, against 538 ms before the fault and 21,050 ms
with the old compaction. A compacting node's maintenance took 0.30 to 0.35 cores; the mean over the absence was 0.10 more than without it, because
compaction starts only after 40 s. But one machine with 1.2 cores of steal gave its urgent thread 0.38 cores. It freed 80 MB/s,
reached the publish limit in 40 s and stopped publishing for 7 s. That is why urgent compaction has more threads.

Starting before there is disk pressure was not built. It only postpones a deficit in rate, and spends CPU time on every short absence.

## After list decoding

The reference load is skewed, so these runs add `--skewed --interval-ms 30 --seconds 54`, with the holder's index set to 63, because
node 0 only copies its shard. All builds ran at once on an otherwise unused machine, three times. Each row includes those above it.

| Change | Maintenance while compacting, cores |
|---|---|
| None | 0.328, 0.333, 0.287 |
| [Only the own shard](shard-correction.md) | 0.136, 0.138, 0.110 |
| One read and one uncleared buffer per record; no reload of the last outline file | 0.121, 0.120, 0.092 |
| No visit of every outline and shard file per step | 0.120, 0.119, 0.094 |
| The certificates of 32 neighboring ranges at once | 0.103, 0.101, 0.080 |
| For comparison: all changes, without a correction quorum | 0.297, 0.328, 0.263 |
| For comparison: all changes, with no member away | 0.016, 0.018, 0.018 |

The earlier fix for the outline file had never applied at this load: it compared the file's size with a limit on its size in memory.
The visits of all files gain nothing in 27 s. They took 0.002 cores in a profile, and grew by 5,600 files of each kind per hour of absence.

In a profile, what remains is reading bodies (three tenths), outlines (a seventh), certificates (an eighth) and writing shards (a thirteenth).

| Not built | Why |
|---|---|
| Keeping each batch's header and fingerprints for its outline | At most 0.008 cores, less the cost of one more cache |
| A certificate at only 36 of the 64 holders | About 0.005 cores now, for a new file format and another way for a download to fail |
| One sequential pass over a segment | A shard's size depends on all of its range's headers, and a slow chain's range spans 12 segments. |
| Starting earlier | The steady rate is that of the log whenever it starts, and short absences would pay too. |
| Postponing on a node that is short of CPU | The lower priority already does, for 1/32 of the capacity. Steal time lasts far longer than any reserve. |

On 64 machines, the median node's maintenance took 0.143 to 0.155 cores while compacting, against 0.274 to 0.302 before and 0.020 with no
member away. A second run, with a 3 GiB budget, gave 0.134 to 0.162 against 0.025. So an absence costs 0.11 to 0.14 cores, and the target of
0.1 is still missed. The profile there is flat: the largest symbol, the kernel's copy out of the page cache, has 8%.

Half of the time is the kernel's, and the guess was the allocation of page cache for new files. Dropping shard and outline files from the
cache after each sync was built (92040fc) and removed. A bare write and sync took 0.75, 0.83 and 0.88 ms per MiB with it, and 0.72, 0.84
and 0.79 without. Clearing pages has only 2% of that profile, and a returning member would have been served from the disk. It never ran on the
64 machines. Recycled files for shards were not built for the same reason.

## The log's write path

On those machines the log thread takes 0.09 to 0.12 cores, and a bare buffered overwrite of 100 MB/s takes 0.10. Filling spares from
one static 16 KiB buffer, instead of clearing 2 MiB per step, took 0.102, 0.048 and 0.045 cores against 0.045, 0.123 and 0.077.
That is within the noise, so it was dropped.
