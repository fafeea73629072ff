# Syncs in series

## Problem

With 20 ms syncs, as on a network disk, completion p50 was 288 ms at 4 nodes and 1,000 messages/s: 14 sync times. The rules need four
commits in series: the sender's batch, a peer's vote, its report, and the confirmation. Two things multiplied that.

- A commit waited for the running one, half a commit on average.
- A commit with an own batch synced `sync-mark` after the segment ([why](../bugs/last_commit_forks_chain.md)). Every node sends, so nearly every
  commit took two syncs. Exempting only that file from the delay gave 138 to 143 ms.

## What one sync cannot do

A start finds an unreadable last commit. Either the power failed during its sync, and nothing has left; or it was synced, its batch has left,
and it was damaged later. Nothing that was written before the sync ended can tell these apart. So a design needs a write after the sync, or
an action that is right in both cases. All options but the last were rejected by reasoning.

| Option | Why not |
|---|---|
| Sync the mark in the background | A power loss in that time, with damage to the commit, forks the chain again. |
| Sync the mark beside the segment, and recover if the log ends before it | A power loss alone starts a recovery, which needs `q` peers that are not recovering. A power loss of all nodes would never end. |
| The same, but only open a new incarnation and keep voting | The node may have forgotten its vote for its own batch, so its own report must not count. It could then not publish with `f` peers down. |
| Recognize a torn write by sectors with their old content | A truncation looks the same, and a reused segment's old content is unknown. |
| Parity over the commit | It does not cover a truncation either. |
| A copy of the own batch alone | The batch depends on the deliveries before it, which are lost with it. |
| **A copy of every unsynced record, in another file** | Chosen. Keeping the records is right in both cases. |

A copy costs its bytes again, so it is made only up to 256 KiB. A larger commit still syncs the mark second. I found no design without
that limit that keeps both promises: a power loss alone causes no recovery, and damage to one file causes no fork.

## Syncs of one file do not overlap

My first design started a second `fdatasync` of the segment beside the running one, each on a file description of its own. With a sleep
before each sync it reached 102 to 121 ms. A sleep overlaps perfectly, though, and a disk does not. `experiments/slow_device.c` is a block
device whose writes take 20 ms, any number at once. On ext4 there (Linux 7.3), 9 KB were written and synced every 4 ms, in one run each:

| Writes to one preallocated file | Median, ms |
|---|---|
| One at a time | 24 |
| Overlapping, to a file that was filled in writes of 2 MiB, as a spare is | 57 and 194 |
| ... filled in writes of 4 KiB | 38 |
| ... and each commit starting on a page of its own | 22 |
| Overlapping, aligned, with `O_DIRECT` | 22 |
| One at a time, to a growing file; overlapping | 67; 119 |

My explanation, which I did not trace: commits share a page, or a larger folio, and a sync waits for that folio's writeback, which later syncs
keep restarting. Aligned commits would change the format, and would still pay three writes for a growing segment.

So each file now has one sync at a time. A commit that starts during the segment's sync is copied to a small file of its own, which is
overwritten in place, and ends when that is synced. The segment follows in the background. That also avoids a trap: Linux reports a failed
writeback once per open file description (`file_check_and_advance_wb_err` in `mm/filemap.c`), so of two syncs the earlier could miss its error.

## Safety argument

A commit *ends* when its records become readable and the outputs behind them leave. Commits end in log order. A record has up to three
instances: in the segment, and in two *series* of copies that share no file. A copy starts at the first record that is neither synced in
the segment nor in an earlier copy of its series, and states the segment's synced index. A series advances in order. Each of the three
therefore has an index, up to which it is complete.

**An ended commit is durable.** It is at or below the highest index. A start writes the copies above the highest proof back, before it
reads the segment. The first failed sync of any file stops the writer. If that was the segment's, the start rewrites the lost pages too.

**A proof is true.** A header, the mark and a copy state only what a finished sync of the segment has covered. A segment is sealed only once
it is synced. So after a power loss every unreadable record is above all proofs and all ended commits, and the log is truncated there.

**Damage to one file removes no own batch unnoticed.** Its commit ends only at or below the median index, or a durable mark. If a copy is damaged,
the segment or the other series has its records. If the segment is damaged below a proof, the node recovers, and above it a series has the
records. A file is overwritten only once a durable proof covers its copy.

**No old copy returns.** A copy beyond a torn record has valid tags for its offsets. A start therefore removes all copies durably, after it
has synced the segment and the mark, and before the first commit.

**A backup** with `--restored` drops what no proof covers, also if it came from a copy ([why](../bugs/backup_holds_unsynced_vote.md)).

The earlier limit stays, for a longer time: a power loss together with damage to votes that no proof covers yet can pass for an interrupted
write. That is now the commits of up to two syncs of the segment, instead of the last one.

## Tests

`overlapping_syncs.rs` runs writes, effects of syncs and their ends in random orders. After every step it cuts the power of a copy of the
disk, with and without damage to one file. The simulator now writes a commit at its start, so a power loss or a backup meets running commits.
Before, it wrote and synced in one step.

Two of the first 300 seeds then failed, both in the checker: it compared an old backup's running commit with votes that were cast later.

## Measurements

`scenarios/slow-sync.toml` without its fault, and with a preloaded library that sleeps 20 ms before each sync, as for the 288 ms above.
Completion p50 in ms, in three alternating runs on 8 cores of an idle machine:

| Build | 100/s | 1,000/s | 10,000/s |
|---|---|---|---|
| 5fc7d67 | 237, 228, 235 | 280, 306, 277 | 317, 294, 291 |
| Copies | 92, 92, 93 | **95, 96, 96** | 234, 247, 243 |

At 10,000/s the unsynced records soon exceed a copy, and then stay above it. The first design had 168 to 253 ms there.

On the slow block device, all four nodes share one ext4 journal, and a sync that grows a file takes several writes. At 1,000/s:

| Completion p50, ms, on a busy machine | First 3 s | Next 10 s |
|---|---|---|
| 5fc7d67 | 843, 877, 851 | 430, 422, 430 |
| Overlapping syncs of the segment | 663, 663 | 417, 487 |
| Copies | 746, 784 | **184, 193** |

A time limit cut the third round short. The first seconds probably go to creating the files and to the growing first segment. At 10,000/s every
build took about 3 s there. So the goal of 100 ms is met with a delay per sync, and missed on this device.

The price is up to three times the bytes and syncs while commits overlap. With the first design, a node took 0.3 to 0.4 cores at 1,000/s
instead of 0.12, mostly for acking as often as on a fast disk.

With the new disk model in the simulator's runs without faults, two tests failed through their other random draws: a flood caused a
queue of 19% instead of 25%, and in one of 12 seeds two distant followers still had 85 batches to fetch after 28 s. Those runs keep the old model.
The second failure shows that catching up across 330 ms depends on chance, which is not fixed here.

## Overlapping only on a device that is slow without being busy

**Problem.** Commits overlapped whenever one took over 2 ms. With 32 nodes on one saturated disk, p99 was then 1,141 to 1,452 ms, against 625 to
1,159 at 5fc7d67. A busy device has slow syncs too, and answers more syncs and copies with slower ones. And at 10,000/s with 20 ms syncs, a series' first
copy exceeded 256 KiB, so that no later one was ever written.

| Option | Result |
|---|---|
| Compare with the lowest sync time since the start | Rejected by reasoning: it never notices that a device has become slower. |
| Compare with the time before overlapping, and back off | Rejected by reasoning: on a shared device, the others' overlap is part of that time. |
| Never overlap, and keep one copy beside the segment's sync | Not built. It is much simpler, but each of four steps waits half a sync: about 140 ms instead of 100. |
| **Overlap while half of the last 16 syncs are within 25% of the fastest, which takes at least 4 ms** | Chosen. Otherwise the log works as at 5fc7d67, without copies. |

My first version forgot the size. At the reference load, commits of 1 MB took a uniform 4 ms or more on a local disk, so they overlapped part of the time, and
copying took 4% of the node's CPU time. A sync now counts only if it moves under 50 MB/s.

Copies now take up to 1 MiB, and commits start 6 times per sync instead of 12.

`experiments/shared_device.c` emulates one device for all nodes, and counts its work. One run of 8 s each, with the `simulation` profile (5fc7d67: its
release build), on 4 cores of a machine with a load average of 30 to 60. Bytes include the zeros of the spares.

| Case | Build | p50; p99, ms | Cores per node | Syncs per message and node | KB per message and node |
|---|---|---|---|---|---|
| 8 nodes, 2,000/s; 100 MB/s and 1 ms per sync for all | 5fc7d67 | 1,069; 1,269 | 0.11 | 0.021 | 5.5 |
| | Always overlapping | 1,404; 1,885 | 0.14 | 0.029 | 5.1 |
| | **Now** | 1,018; 1,269 | 0.09 | 0.021 | 5.8 |
| 4 nodes, 10,000/s; 20 ms of latency | 5fc7d67 | 309; 453 | 0.27 | 0.007 | 4.2 |
| | Always overlapping | 276; 550 | 0.33 | 0.014 | 4.2 |
| | **Now** | 128; 229 | 0.46 | 0.042 | 8.8 |
| 4 nodes, 1,000/s; 20 ms of latency | 5fc7d67 | 272; 326 | 0.10 | 0.057 | 2.4 |
| | Always overlapping | 97; 108 | 0.42 | 0.60 | 8.0 |
| | **Now** | 103; 117 | 0.37 | 0.44 | 7.8 |

The CPU at 1,000/s is mostly that of small batches and acks, as on a fast disk: the log's threads take a fifth of it.

`scenarios/regions-32.toml` on one real disk of an idle machine with 32 cores, in three alternating runs of release builds without LTO: p99 was 401, 405 and 402 ms, against
541, 532 and 529 at 5fc7d67. Both wrote 17.5 GB. That disk was not saturated this time, and the newer build also has the new dissemination.
