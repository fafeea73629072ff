# Syncs in series

## Problem

With 20 ms syncs, as on a network disk, completion p50 was 288 ms at 4 nodes and 1,000 messages/s: 14 sync times. The rules need four
commits in series: the sender's batch, a peer's vote, its report, and the confirmation. Two things multiplied that.

- A commit waited for the running one, half a commit on average.
- A commit with an own batch synced `sync-mark` after the segment ([why](bug-last_commit_forks_chain.md)). Every node sends, so nearly every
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

A copy doubles the bytes, so it is made only up to 256 KiB. A larger commit still syncs the mark second. I found no design without
that limit that keeps both promises: a power loss alone causes no recovery, and damage to one file causes no fork.

## Safety argument

A commit *ends* when its records become readable and the outputs behind them leave. Commits end in log order.

**An ended commit is durable.** It ends only after a successful `fdatasync` that started after its write. Linux records a failed
writeback in the file's `errseq_t`, marks the pages clean, and reports the error once per open file description
(`file_check_and_advance_wb_err` in `mm/filemap.c`, and `Documentation/core-api/errseq.rst`; since 4.13). That gives two traps.

1. Two syncs on one description: the later one writes both commits' pages and takes the error, and the earlier one succeeds. So running syncs
   never share a description.
2. A description that is opened after another has reported the error does not see it. So each is opened before its commit's write, and a
   success counts only for that commit. An earlier commit needs its own.

The first error stops the writer, whichever commit it belongs to. The in-memory file system models this reporting.

**A proof is true.** A header, the mark and a copy state only the end of the commits whose own syncs have all succeeded. A segment is
sealed only while no commit runs. So after a power loss every unreadable record is above all proofs, and the log is truncated there, even
if later commits are intact. None of those has ended.

**Damage to one file removes no own batch unnoticed.** When a commit with an own batch ends, each record up to it is at or below a durable
proof in another file, or has a durable copy. The copy starts at the first record that is neither synced nor covered by an earlier commit,
and states the synced index. A file is overwritten only once a later ended commit's proof covers its copy. A start writes the copies above the highest
proof back before it reads the segment. Damage below a proof starts a recovery, as before. Damage to a copy leaves the segment.

**No old copy returns.** A copy beyond a torn record has valid tags for its offsets. A start therefore removes all copies durably, after it
has synced the segment and the mark, and before the first commit.

**A backup** with `--restored` drops what no proof covers, also if it came from a copy ([why](bug-backup_holds_unsynced_vote.md)).

The earlier limit stays: for votes, a power loss together with damage to the commits of the last sync time can pass for an interrupted write.

## Tests

`overlapping_syncs.rs` runs writes, effects of syncs and their ends in random orders. After every step it cuts the power of a copy of the
disk, with and without damage to one file. The simulator now writes a commit at its start, so a power loss or a backup meets running commits.
Before, it wrote and synced in one step.

Two of the first 300 seeds then failed, both in the checker: it compared an old backup's running commit with votes that were cast later.

## Measurements

`scenarios/slow-sync.toml` without its fault, and with a preloaded library that sleeps 20 ms before each sync, as for the 288 ms above.
Completion p50 in ms, in three alternating runs on 4 cores of a machine with a load average of 41 to 54:

| Build | 100/s | 1,000/s | 10,000/s |
|---|---|---|---|
| 5fc7d67 | 250, 258, 227 | 288, 290, 279 | 370, 287, 316 |
| Overlap and copies | 100, 94, 96 | 121, 102, 108 | 253, 168, 199 |

The price is more commits: at 1,000/s a node takes 0.3 to 0.4 cores instead of 0.12, about as much as on a fast disk.

My first limits were 16 files of 128 KiB. Commits end in order, so one that needs the mark delays every later one by a sync. Files then stay in use
twice as long, and more commits need the mark. There are now enough files for the most commits that can run.

With the new disk model in the simulator's runs without faults, two tests failed through their other random draws: a flood caused a
queue of 19% instead of 25%, and in one of 12 seeds two distant followers still had 85 batches to fetch after 28 s. Those runs keep the old model.
The second failure shows that catching up across 330 ms depends on chance, which is not fixed here.
