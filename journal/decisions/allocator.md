# Allocator

## Problem

A fifth of the baseline's CPU was the kernel zeroing pages. The guess was that glibc returns each large buffer to the kernel,
so that every batch and response faults its pages in again.

The guess was mostly wrong. By thread, 12% of all cycles zeroed page cache for buffered writes of the log, and about 3% were
faults of the heap. `malloc` and `free` themselves took 4%.

## Options

All runs were on a machine shared with compilers (load average 25 to 55), with optimized builds that kept debug assertions.
There, CPU per message varied more between runs than between allocators, so page faults decided.

| Allocator | Node CPU per 2 KiB message, µs | Peak RSS, MiB | Page faults in a replay of 40,000 messages |
|---|---|---|---|
| glibc | 16.9, 18.8 | 214, 215 | 11,486, 15,067, 7,991 |
| mimalloc 3 | 20.7, 19.7, 17.3 | 241, 240, 240 | not counted |
| mimalloc 3 without huge pages | 15.7, 21.9 | 214, 229 | 5,597, 5,476, 6,215 |
| jemalloc 5.3, preloaded into older code (19.0 µs and 240 MiB with glibc) | 17.6 | 237 | not counted |

The first two columns are from 150,000 messages on 4 nodes. The replay took 7.2, 6.7 and 7.2 µs of the node's CPU per message
with glibc, and 6.3, 6.0 and 6.5 with mimalloc.

mimalloc's default of transparent huge pages looked like a mistake: zeroing them took 20% of all cycles of one profiled run.
Such a fault also stalls its task for the whole 2 MiB. But alternating runs of release builds on an idle 32-core machine gave a
median of 10.6 µs per message with huge pages, and 11.67 without. A longer purge delay showed no clear gain.

## Decision

mimalloc with huge pages. It keeps freed memory for a few seconds and then returns it, so the node's quotas still bound
its resident size. Buffer pools would not reach the buffers of rustls and h2, and tuning glibc needs `unsafe`.

## A stack of freed blocks per thread

On 64 machines the allocator took 0.08 cores, most of it in the fast path's one load: a cache miss on the free list. mimalloc
reuses a freed block only after the rest of its page, so even a TLS record's buffer, which lives for microseconds, is always cold.

Single runs on a shared machine differ by more than any such gain. So one run of 32 nodes in 4 regions, at 4,000 messages/s from
uniform senders, gave each variant 8 nodes. The figures are milliseconds of CPU per second in the runtime's workers, with the
standard error over those nodes. All nodes shared 8 cores, which makes their caches colder than on separate machines.

| Run | Stacks disabled | 15 blocks per size class, up to 32 KiB |
|---|---|---|
| 60 ms intervals | 111.8 ± 1.1 and 111.2 ± 1.0 | 108.7 ± 0.7 and 107.3 ± 1.6 |
| 50 ms intervals, machine saturated | 78.5 ± 2.9 and 76.6 ± 2.3 | 72.8 ± 3.3 and 73.0 ± 2.1 |

mimalloc's share of the workers' profile fell from 10.8% to 5.7%, and the stacks take 1.1%. What remains is the first write to blocks
that live long, such as bodies and acks. Removing each short-lived allocation instead would not reach those of rustls and h2.

With one node at the whole reference load (`node_cost`), two runs side by side gave 763 and 545 without the stacks, and 722 and 523 with them.
