# Overload and catch-up on one machine

## Problem

On virtual machines of 8 cores that sustain 99,000 messages/s on 4 nodes, `scenarios/overload.toml` kept only 68 to 88% of that under
overload, and nodes took up to 625 MiB. `stall.toml` and `absent-member.toml` began to fail when direct I/O became the default.
Each figure below is one run, on one of two machines. The variants were not alternated three times.

## Overload

| Variant, with direct I/O | Completed at 300,000/s offered | Peak memory, MiB |
|---|---|---|
| Before | 68% of its best phase | 595 |
| Without huge pages | 72,700 | 561 |
| A window of 8 MiB; of 4 MiB | 74,300; 81,800 | 407; 405 |
| Batches of 128 messages | 98,800 | 625 |
| Batches of 256 KiB, the default purge delay and prefetching | 82,200, 76,200, 87,700 | 599, 567, 590 |
| The same without prefetching, and reorder buffers of 56 MiB instead of 192 | 91,700, 72,800 | 468, 463 |
| The last with buffered writes | 97,100, 84,200 | 444, 414 |

A smaller window would throttle a sender across regions, so the batch size and the reorder buffers changed. The first guess, the
allocator's purge delay, was wrong. Of the last four runs, the one with 84,200/s missed 90% of its best phase. The one with 72,800/s
passed only because its best phase was 74,100/s.

Eight more runs of the final variant kept 99, 84, 80, 75, 71, 70 and 62%, and 94% on a machine whose best phase was only 73,700/s. The
last five ran under a profiler. **So the 90% are missed in most runs.** The profile is flat, and the machine goes from 6.0-6.9 to 6.7-7.6 busy
cores. Publishers then outrun the subscribers, which share those cores: the completion p99 exceeds the receipt p99 by 4.4 s. Counted until
the backlog has drained, the same runs complete 96,000 to 106,000/s, except on the slow machine. Disk writes also rise from 850 to
1,400 MB/s, more than the receipts explain. Shards or carry files are the suspects; that was not checked.

## Direct I/O

| Scenario | Buffered | Direct | Direct, with `POSIX_FADV_WILLNEED` for 4 MiB after a read |
|---|---|---|---|
| `stall`: seconds until current, at most 30 | 21.4, 25.4, 21.4, 23.5, 19.8 | 30.4, 38.4, 25.1 | 39.9, 38.4 |
| `absent-member`: refusals, none allowed | 0, 0, 0 | 9, 5 | 8, 0 |

With direct writes, catch-up and compaction read from the one disk that all nodes of these scenarios write to. The guess that they
only lacked read-ahead was wrong, and prefetching was dropped. Writes are buffered by default again. Not tried: buffered writes while a peer lags.
