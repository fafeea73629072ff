# Deleting from one interleaved log

## Problem

The log interleaves all chains, and a record refers to earlier ones: a delivery to its batch and its quorum, a quorum to q
acks. Stability is a vector of heights, but space comes back only in whole files. At 100 MB/s, about 30 MB of batches are in
flight across every segment boundary. Every pause of the log thread is added to the latency of everything in flight.

## What to delete

| Option | Why not |
|---|---|
| Delete a segment once nothing refers to it | One batch with an invented dependency is never delivered, and would keep its segment forever. A liar needs one such batch per segment. |
| Append the live records to the log again | Their indexes change, so it needs a record that rewrites references, and the copy passes through the log thread. |
| Copy all live records out at each deletion | The batches in flight are 30 MB of a 64 MiB segment (calculated), copied only to be deleted a moment later. |
| **Retire first, delete later, and carry what is left** | Chosen. |

Retiring moves the floor past a segment's deliveries. Its file goes once the next segment no longer needs it, so only
long-lived records are copied, and they keep their indexes. The floor is a prefix of the local delivery order and hence causally
closed. The stable heights are not, because a liar chooses its part of the minimum; a subscriber that started there could see an
order and never its cancellation.

## Holding the budget

The first version compared the store's size with the budget after each commit, so it overshot by whatever was queued: up to
32 MiB plus the windows. Now the replica spends a lower bound: the last measurement less every record since. A late
measurement makes publishers wait and cannot overshoot. File sizes are counted in a wrapper of the file system, so a new kind of
file cannot be forgotten.

Reserved space alone does not prevent a deadlock. The protocol lets a node store two windows per chain, 4 GiB at 64 nodes, and
none of it can be deleted before it is delivered. A returning node would fill its disk with batches that wait for one that no
longer fits. Hence the quota for undelivered batches, and the exemption for a batch that is delivered at once.

## Keeping the log thread free

| Work on the log thread | Syncs before | Syncs now |
|---|---|---|
| A commit | 1 | 1 |
| Switching segments | 4 | 0 with a spare, otherwise 2 |
| A checkpoint | 2 | 0 |

The rename of a spare is not synced. Record tags cover the segment's first index, so start-up recognizes a spare whose first
record is valid and above the floor, and renames it again. Naming segments by a counter would avoid the rename too, but a
file's name would no longer say which records it holds.

Tags do not protect against one case. After a torn commit, the restarted node reuses the same first index and offsets, so
surviving records of the torn commit would verify. Start-up therefore truncates the active segment and removes all spares.

Spares are filled with zeros rather than by `fallocate`, whose unwritten extents still need a metadata update at the first
write. That doubles the bytes written in the first pass. Whether it pays on a disk that is already saturated is not measured.

The replica's state is still encoded on the engine's thread. That is small under the reference load, and grows with the
number of producers.

## Wrong guesses

- A maintenance request waits until the records before it are durable, which makes everything in it safe to act on. But a log
  that waits for space then holds back the deletion that would provide it. The thread now repeats the last request's deletions.
- A retained message with other content seemed to prove a conflict. Two nodes of a firm can certify two contents under one
  number, and the equal one may be the deleted one; `SEQUENCE_CONFLICT` would then call a delivered message refused. A conflict
  now requires that everything concurrent with the retained message is retained too.
- Pinning every ack that a later quorum might use keeps 256 acks of each dead or lying peer forever. Old ones are unpinned, and
  written again if a quorum needs them.
- Retiring ahead looked free. It is not when retiring means compacting: where each segment referred to the oldest, the simulator
  wrote shards for one after another, deleted none, and exceeded the budget in 2 of 1,100 seeds.
- Spares count as free space, but only the log can use them. With segments smaller than a range, a shard file went past the budget
  while spares held the room. Spares now leave room for one range.
- One segment seemed enough for a carry file. But a batch above the segment size is a segment of its own: one seed in 12,500, with 3 kB
  segments and batches of up to 63 kB, exceeded its budget by 3%. The reserve is now the larger of the two sizes, and sparse carry
  files are rewritten only within what is left of it.
- Control records seemed bounded on a full node, since all follow from stored batches. Announcements do not: a liar could hold
  retention and add a record and an ack twice a second forever. Refusing them would block an honest holder that has lost its disk, and
  a hard limit on all writes would block the operator's abandonment. So their interval doubles while the disk is full.
- Following from a stored batch does not make a record small either. At 64 nodes a quorum logs up to 43 acks of 2.7 kB, for a batch of any
  size, and nothing checked the space for them. Six of about 100 seeds exceeded budgets of 7 to 10 MB; the one that was traced logged about 20
  acks per quorum. Reserving a quorum for each stored batch would let liars hold that space with batches that are never certified. So quorums
  have the limits of certificates, and both stop at 1/32 free. For the protocol that is the same as late acks.

## A hard limit, and a reserve for proofs

Seed 8505 at 64 nodes (7e4e37c) exceeded its budget by 2,579 bytes. The budget rested on the replica's estimates and on every writer
of maintenance staying within a reserve. The metered file system now refuses the write itself, and the existing handling of a full
disk takes over. It cannot do so from the start: a store whose budget was lowered must write a manifest before it can delete.

Refusing quorums below 1/32 had weakened G4, because a full node could no longer deliver all that it had acked.

| Option | Verdict |
|---|---|
| Reserve a quorum for every possible batch | 64 x 256 x 141 kB is 2.3 GB, all the time. |
| One quorum per chain, for the acked tip | A prefix may be certified while the tip never is. |
| A quorum per stored batch, without a limit | 21 liars' uncertifiable batches would reserve 1.5 GB and stop a healthy node of 6 GiB. |
| The same, up to 4/32 and only under pressure | Chosen. It stays below the level at which maintenance deletes, so it costs a healthy node nothing. |

The sender's share of `capacity / 4n` is 24.1 MB at the reference budget. The reference burst has 21 MB in flight at 400 ms, which
`share_of_the_disk_does_not_narrow_the_window_of_the_reference_burst` checks. It would throttle that burst from about 460 ms on.
