# Commits and direct I/O

## Problem

Under load, the log thread started a commit as soon as the previous one ended. Each costs a write, a sync and two thread
wake-ups, and makes every subscription send a response. Only one commit per interval has an ack waiting for it. In a profile of 4
saturated nodes, clearing new page-cache pages for the log also took 11% of all cycles.

## Options

```sh
cargo run --release -p rivenhall-simulation --example replica_cost -- --seconds 1 --data-directory DIR --direct-io
```

This writes one second of the reference load, 121 MB, to growing segments on ext4. It has no spares, so it is the worst case. The
figures are the writer's own CPU time in three alternating runs of the `simulation` profile, on a shared machine with a busy disk.

| Commits | CPU seconds | Elapsed seconds |
|---|---|---|
| Every 0.6 ms, buffered (`--commit-steps 3`) | 0.79, 0.78, 0.89 | 6.5, 7.1, 6.6 |
| **Every 2.4 ms, buffered** | 0.34, 0.38, 0.35 | 1.8, 2.9, 1.9 |
| Every 2.4 ms, direct | 0.26, 0.29, 0.27 | 1.9, 1.5, 1.6 |

The first row is the rate that a disk with 0.6 ms syncs would get. A slower disk coalesces by itself.

## Coalescing

Records that no output waits for stay in the replica for up to a quarter of the ack interval, under sustained load only. That adds
up to 2.4 ms and the timer's rounding to a delivery at 64 nodes. The replica only states the interval, and the driver may ignore
it: to the protocol, a deferred commit is a slow disk. An [earlier attempt](pacing.md) hid the records from `poll_record`, and
deferred only batches, although at 64 nodes a delivery follows within a fraction of a millisecond.

One record is urgent although no output waits for it: the mark of a disk loss in a node that halts, whose engine stops at once.

## Direct I/O

| Choice | Reason |
|---|---|
| Write the last partial block again, rather than pad each commit | One format for both modes. The page cache rewrites that block too. |
| Keep `fdatasync` | `O_DIRECT` flushes neither the device's cache nor the file size. |
| Read the active segment directly too | A buffered read during a direct write can leave a stale page, which would look like damage. |
| Fill spares directly | Otherwise the first pass allocates the same pages. |

It is off by default. On [64 machines](../measurements/reference-load.md) it gave the nodes the better tail, 360 against 2,911 ms. But a subscriber
that leaves the batch cache then reads from the disk and never catches up, even with a cache of 512 MiB, and the `stall` and
`absent-member` scenarios fail.

## Spares

Spares are filled with zeros, so the first pass writes every byte twice. Without that (`experiments/no-zero-fill.patch`), a message
cost 10.18 against 10.1 µs, which is within the noise. `fallocate` was not measured.

## The first pass

16 fresh machines carried 50,000 messages/s in one run, half of them with direct I/O. Cores of the log and maintenance threads:

| | First 20 s | After the wrap |
|---|---|---|
| Buffered | 0.32 to 0.40 | 0.05 to 0.10 |
| Direct | 0.08 to 0.10 | 0.05 to 0.07 |

The difference is the first touch of the page cache's memory, about 10 µs per page in these virtual machines. Buffered stays the default:
it pays that once, and then compaction, catch-up and lagging subscribers read from memory. None of these was built:

| Option | Why not |
|---|---|
| Evict an old segment for each new one while the node is overloaded | The cost returns when that segment is recycled, and then on the commit path. |
| Direct writes until a member lags | It moves the cost into every absence. |
| Fill the whole log at the first start | Every development node would write gigabytes. |

## Spares without zeros

On 64 machines, the first pass cost the median node 0.18 cores of maintenance, and wrote every byte twice, also on a node that was behind. Zeros save each
commit a journal write, which matters little to a large one. So while commits average over 256 KiB, a new spare only reserves its space with `fallocate`.
A backlog makes commits larger, so it ends the filling by itself. No spare at all would be simpler, but a full file system needs one to delete anything.

`node_cost --interval-ms 30` on ext4, in three alternating runs of the `simulation` profile, at a load average of 44 to 69:

| First pass | Log, cores | Maintenance, cores | Written, MB/s | Their context switches per second | p99, ms |
|---|---|---|---|---|---|
| Zeros | 0.114, 0.108, 0.101 | 0.171, 0.101, 0.086 | 210, 219, 206 | 1,193, 1,209, 1,217 | 356, 384, 355 |
| **Reserved** | 0.123, 0.165, 0.127 | 0.023, 0.021, 0.015 | 105, 105, 104 | 944, 858, 919 | 358, 359, 360 |

The first touch of the page cache moves to the log's thread, so about 0.07 cores are saved, of 0.9.

## What remains after the wrap

With segments of 32 MiB, maintenance takes 0.04 cores, or 4% of the node: per segment about 270 reads of headers and acks for the carry file, and 17 syncs.
It took 11% while it also saved fingerprints. The scrub is already cut to 0.5 MB/s by any load above 8 MB/s, so stopping it for a backlog was not built.
The log's thread spends its time in one copy to the page cache, the checksums, and the sync's wake-ups.
