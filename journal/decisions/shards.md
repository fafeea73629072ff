# Shards: one root per range, and proofs outside the codeword

## Problem

One absent member stops all deletion, at 360 GB an hour. Reed-Solomon shards divide that by `k`, but the nodes compact at
different times and exchange nothing, so they must arrive at one codeword independently. The code detects no corruption, and
at 64 nodes the 21 liars are more than `k = 16`. Of 43 responses, only 1 in 3.5 million subsets of 16 may be free of liars.

## Boundaries

| Option | Result |
|---|---|
| A fixed number of heights | 256 batches are between 80 KB and 512 MiB. |
| Bytes, summed by each node from the chain's start | A reader cannot check a boundary without all earlier headers, and a node that starts from a snapshot has none. |
| A cumulative byte offset in the header | Empty batches never close a range, so its certificate has no bound. |
| **Number, index, offset and a last flag in the header** | 4 to 10 bytes. Requests can name ranges by number, which is what allows [pipelining](bulk-catch-up.md). |

## What is encoded

The log's records cannot be: Ed25519 lets a lying sender give each node another valid signature of one header, and each node has
its own quorum. Dropping the signatures does not work either, since a rebuilt header is served to peers and used as evidence.
Putting the parent's signature in each header would make them canonical, for 64 bytes on every live batch. Instead each shard has
all signatures and a certificate beside it. That is why the [measured](shards.md#cost-of-a-range) gain at 64 nodes is 10.8 to 14.3
and not 16, and at 256 nodes only 10.5 to 20.5 of 64. A large committee should raise `range_bytes`.

A peer's certificate may already have the maximum number of headers, which left no room to prepend the range's. The limit now
counts from the end of the certificate's first range.

## Rejecting wrong shards

| Option | Result |
|---|---|
| The sender signs the root | Every acker would have to encode every range to check it, also while nobody is absent. |
| Error-correcting decoding | Needs `k + 2f = 58` shards; only 43 nodes are sure to have had the range. |
| Trust a root that `f+1` report | Leaves no disk loss to spare. |
| **Group by root, decode, check against the certificate** | A wrong result convicts all `k` senders. |

Computing all `n` shards and the root takes 2.8 ms for 2,233 KiB at 64 nodes: 12% of a core at 100 MB/s.

The first plan sent a proof with every shard. That is 16 x 43 signature verifications per range, six times the range's own cost,
or else unverified proofs in memory, and a failure could not be attributed. Requesting one proof solves both: it is verified on
arrival, so wrong batches convict the group and a wrong signature convicts the proof's sender. Blaming the minority root after a
success is wrong, because liars can put `k` right shards under a false root. The reader re-encodes when roots differ.

## What went wrong

A range is encoded whole, so G1 cannot delete its stable start while it is open. Always keeping that start deadlocked a test in
which three open ranges exceeded a 1 MiB budget: nothing could be deleted, so no range could close. Never keeping it is simpler,
but then every absence begins with one range per chain that no node can encode, and whose copies are not replaced after disk
losses. So the start is kept when the budget has room for it eight times over, and otherwise the rest of the range stays whole.
That fallback can lose saved data: a lying peer can move a recovering node's snapshot past the rest, nobody can serve the range,
and each further disk loss removes another copy. A node therefore refuses such a budget, and only a small file system gets there.

The same sequence worked at any budget on a range that had not closed. Snapshots are now
[limited to what is stable](snapshots.md#a-false-floor-lost-data).

The simulator found the budget exceeded in 3 of 300 seeds. One shard can be larger than the segment that is reserved for
compaction. The rest was taken from the free space, which includes spare segments and which the replica may fill during the step.
Now a report first withholds that space, and spares are removed. The first version of that fix also kept an eighth
of the capacity free. It passed 600 seeds, and then deadlocked 10 real processes: the returning node had outrun its maintenance and
filled all but a sixteenth, so it could never write the file that would have freed the rest. The eighth now applies only to
`k = 1`, and catch-up waits while space is low and maintenance is still freeing some. The regression test for that deadlocked again:
one segment's deliveries can name any amount of batches in earlier segments, and all their shards are written before any is freed.
So catch-up also keeps undelivered batches under a sixteenth of the capacity.

In a run of 16 processes with 128 MiB each, the returning node stopped at 115,165 of 151,811 messages, with 60 MB of shards and
44 MB of carry files. Live batches that depended on the end of the backlog had filled the quota of undelivered batches, and those
cannot be compacted. Batches with undelivered dependencies now get a quarter of that quota.

With `k = 1`, compacting a segment of payloads frees nothing and ends its replay retention, so such segments stay.

Random faults rarely reach this code: 150 simulator seeds of 7 nodes rebuilt a range in 7 and exposed a liar in none. With seeds
that cut one member off under a small budget, 400 seeds rebuilt in 64 and exposed a liar in 15.

## The capacity of `absent-member.toml`

The scenario is to carry twice the budget, but first offered 156,000 messages, or 2.38 times, all of which its liar holds for good.
On 8 quiet cores the nodes were full at 141,765. G4 stopped publishes at 97 MB of data out of 134 MB; the rest of the 118 MB on disk
is mostly spare segments and what is still in flight. Open ranges and the active segment take about 8 MB, which leaves about 630
bytes per message. By calculation, 525 of those are the shard, 37 are certificates and fingerprints, and each batch adds about 330
for its header, signature and outline. Outlines stay after the absent node returns, since their batches are still unstable.

Reducing the load to 132,000 messages made it pass, and was wrong: only 1.92 times the budget passed during the absence. The
scenario again offers 156,000, of which the absent node misses 132,000 (2.01 times the budget), now at 6,000/s. At the 410 batches
a second that the figures above imply, they need 92.3 MB. All of the following is calculated from that one run.

| Change | Gain alone | Result |
|---|---|---|
| None | | 88.7 MB for shards and outlines |
| **64 segments instead of 32** | 7.1 MB | Three reserved segments and the active one halve. |
| **Publishes stop at 5/32 free instead of 6/32** | 4.0 MB | Accepted messages have 1/32 to complete in. The reserves against deadlock are unchanged: a liar could always fill a node to 4/32. |
| 128 segments | 3.6 MB more | Not done: twelve segments a second, at over ten syncs each |
| No signed header in outlines | 2.5 MB | Not done: a snapshot may end at any unstable height and needs that header, which one shard cannot supply. |

That gives 99.8 MB, a margin of 8%. Faster machines form smaller batches, and the margin ends at about 1,080 batches a second.

## The rate of compaction

With that capacity the scenario completed on 8 quiet cores, but had two `OVERLOADED` refusals. No honest node was full: all ended at 109 to
119 MB. From 13 s on, receipts took up to 6.2 s, while nodes 0, 4, 5 and 9 had 116 to 127 MB on disk and others about 105 MB. Their
compaction lagged, so publishes waited for space for longer than the 3 s timeout. A step either retired or deleted one segment, and each
request waited for a commit, so the 9 segments a second that keep the disk level took at least 18 round trips through the engine and the log.
Under pressure, a step now runs up to eight rounds. The shares of round trips and of maintenance's own syncs in that lag were not measured.

## Cost of a range

Measured before the encoder was striped. One range of 2 KB messages at the default limits, on one core of an AMD EPYC virtual machine. Times are the minimum of
50 runs. *Verify* is the receiver's work for a whole range; with small batches, most of it is the sender's signatures.

```sh
cargo run --profile simulation -p rivenhall-protocol --example shard_cost
```

| Nodes | k | Messages per batch | Range | Range / stored shard | Encode | Verify |
|---|---|---|---|---|---|---|
| 16 | 4 | 2 | 1071 KiB | 3.7 | 1.1 ms | 14.8 ms |
| 16 | 4 | 100 | 2232 KiB | 4.0 | 2.1 ms | 3.8 ms |
| 64 | 16 | 2 | 1083 KiB | 10.8 | 1.4 ms | 14.6 ms |
| 64 | 16 | 100 | 2233 KiB | 14.3 | 2.8 ms | 5.2 ms |
| 256 | 64 | 2 | 1132 KiB | 10.5 | 2.3 ms | 19.6 ms |
| 256 | 64 | 100 | 2235 KiB | 20.5 | 3.6 ms | 10.0 ms |
