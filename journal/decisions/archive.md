# The archive's layout

## Problem

G3 asks that batches and certificates reach an object store before deletion, and that subscribers, auditors, retries and
peers read from it, also after the node has lost its disk. At 360 GB an hour, nothing in memory may grow with the archive.

## Options

These were compared on paper; only the last was built.

| Option | For | Against |
|---|---|---|
| Upload sealed segments and their indexes, and read them through the file trait | No second read path | A delivery refers to records in earlier segments and carry files, so one lost object damages others. The reader keeps a summary of each segment in memory, which is 5,400 an hour at peak. A restored backup writes other content under the same segment names. A lost disk's segments need a second store instance. |
| Per-chain ranges, identical on every node | A firm's nodes share objects; a peer can supply the same bytes | A subscription must merge chains causally and find duplicates again, which is a second implementation of B5 and D3. A quiet chain's range stays open indefinitely. |
| Chunks: consecutive deliveries with the records that they refer to | Self-contained. Delivery records, the segment index and certificate assembly are reused. Independent of how the log is deleted. | Each node stores its own copy. The delivery order and duplicate links exist nowhere else, so the index is stored twice. |

## What the design missed

**A lost disk changes the delivery order.** Concatenating the old and the new order is wrong for duplicates: the old log may
have B as the original and A as its duplicate, the new log the reverse, and a subscriber who gets A from the old and B from
the new sees neither. Rewriting links at upload needs the new log to have delivered everything archived first, which may
exceed its disk. So each log gets its own generation, and a replay leaves a generation exactly at the next one's base. A
duplicate is now hidden only if the cursor covers its original, which is D3 as written; within one log that is always true.

**A write that timed out can arrive later.** Chunk boundaries depend on time, so a second attempt has other content. Parts
are therefore named by their hash and the index is create-only. A manifest object was rejected for the same reason: a delayed
write would roll it back. The last chunk is found by listing three levels of at most 1,000 names.

**"At most one node per archive deletes its shard"** cannot be a setting, because a copied `node.toml` would break it
silently, nor "the firm's first node", because nodes with separate archives should all benefit. A create-only `owner` object
decides it.

**`released` is not enough to guard deletion.** It never decreases, so on a node that gets an archive later it is already
ahead. Retirement checks the archived heights too.

**Retries are not searchable by position.** Chunk i stores the merged producer filter of the chunks after `i & (i - 1)`, a
Fenwick tree that is never rewritten. A test bounds the oldest retry plus one certificate at 64 reads, with cold caches and
more than 128 chunks.

`object_store` 0.14 does not sync local files unless `with_fsync` is set, and its `parse_url_opts` neither sets that nor
rejects unknown options, so the node uses the builders.

## Found by the simulator

A retired segment's deliveries can refer to batches in a segment that is already deleted. Only proofs fell back to the
archive, so for a moment a certificate request failed as "deleted": 5 of 456 seeds, with the draws biased towards archives
and disk faults. Every read of a delivery now falls back, except in maintenance, which must not wait.

## Compressed parts

In `absent-member-archive.toml`, the returning node had 345,000 of 680,000 messages after 130 s. We suspected the download
window and the cost of serving ranges from chunks. The samples pointed elsewhere: 17 s after the restart, all 15 data
directories began to shrink from 46 MiB, some to 1 MiB, and the returning node fell from 1.5 cores to about 0.3. The archives
had filled the machine's 32 GiB disk, and the node could archive only into the space that the others freed. No log said so;
a node now warns when its file system limits its budget. Four nodes with archives reproduce this on an 85 MiB tmpfs, with the
same shrinking directories, and pass on 200 MiB.

Besides batches, an archive holds the acks of their certificates. Each has the tips of all `n` chains, mostly the same as in
the previous ack. With 16 nodes at 2,000 messages/s, acks are calculated to be a fifth of the archive.

| Option | Result |
|---|---|
| A dictionary of tips, as on peer connections | Not built: a record could no longer be read without decoding the earlier ones |
| One certificate per range | Not built: a message's certificate would need up to a range of headers, from later chunks |
| LZ4 over each part | 5.6% less with incompressible payloads (`liblz4` on three nodes' parts). The machine was shared, and its nodes verified 330 signatures/s instead of 1,430. A starved run at 80 signatures/s still gave 5.0%, so not all of the gain is from acks. |

The cost is that one flipped bit damages a whole part, like a lost object, and no longer one record.

## A chunk without an index

G3 says that a damaged object is fetched again, but a chunk that lost both copies of its index stayed unreadable.

| Option | Verdict |
|---|---|
| A third copy, among the parts | It moves the limit by one object. |
| Replay the batches through `DurableState` | Exact, but it needs the producers' numbers at the chunk's start. Only a scan of every earlier index gives those: three a second of peak traffic. |
| Derive the order and the duplicates from the chunk's own batches | Chosen. Dependencies are in the headers. A required number that no batch of the chunk holds was reached before it. Copies are found by comparing with every concurrent sibling batch. |

Each run's predecessor in its chain stays unknown, so a rebuilt index counts as lost for D2 and G5. The new order can swap an original
and its duplicate, so a subscription that is inside the archive plans its replay again after any rebuild.

The first two tests for a header without its body passed without the fix. An upload ends before a batch that has no patch yet, so
the header and the delivery share a chunk only if the repair precedes the upload.
