# Finding records in the log

## Problem

Four readers need the log by four keys: subscribers by cursor, auditors by message ID, peers by chain and height, and
retries by producer and number. With 64 chains and a batch every 10 ms, a node delivers 6,400 batches a second. The index
must not add a sync to a commit, grow in memory with that rate, or make restart time proportional to the log's bytes.

## Options

Only the last was built; the figures for the others are arithmetic.

| Option | Why not |
|---|---|
| Everything in memory, rebuilt at start | At about 100 bytes per delivery, 2.3 GB an hour, and a restart reads the whole log |
| An embedded B-tree (redb) | A second sync per commit, or a second recovery procedure that reconciles it with the log |
| The index inside the checkpoint | Each checkpoint rewrites all history |
| **One immutable index per sealed segment, and a resident summary** | Chosen: written once, derived from one file, and deletable with it |

A summary holds cumulative heights and sequences, so a binary search selects the segment for three of the four keys.
Producers have no such order. A Bloom filter of names would match every segment of a long-lived producer, so repeating a
large publish would load every index for every chunk. The summary instead holds each producer's lowest and highest number.
Above 4,096 producers in a segment, the ranges are merged by hash prefix. That bounds memory, but many short-lived producers
with equal numbers then match nearly every segment. Searching newest first keeps recent retries cheap in that case; a
conflict loads every matching index. This case was not timed.

Fingerprints are not in the index. They would add 32 bytes to every message of the node's firm to speed up a rare
operation, so a retry reads and hashes the batch again, once, through a cache that is separate from that of live batches.

## Measurements

One run of an unoptimized build on `MemoryFileSystem`, on a busy 8-core machine: byte counts are exact, times are only
indicative. One producer published 1,000,000 messages of 112 bytes in batches of 250, with 8 MiB segments and checkpoint
interval and a 16 MiB batch cache. The store had 160.5 MB in 20 segments.

| | Bytes | Time |
|---|---|---|
| One index file; its encoded summary | 14,326 (0.17% of the segment); 40 | |
| Restart with the checkpoint | 0.73 MB read | 12 ms |
| Restart without it | 261.6 MB read | 4.7 s |
| Repeating the whole publish in chunks of 200, with cold caches | 154.2 MB read | 4.9 s |

The repeated publish costs one pass over the log, as a replay does. The replay reads 1.6 times the log because a 38 KB
payload that crosses the end of the 64 KiB read-ahead buffer is read again from its start; this is not tuned.

## Mistakes

- Nine safeguards were removed one at a time to test the tests. Eight removals were caught. Removing the directory sync at
  start-up was not, even by random kills mixed with power losses. A test now kills at every file operation and asserts that
  recovery leaves no directory entry unsynced.
- A range certificate was first always built by prepending headers to the last delivery's proof. A proof from a peer can
  already have the maximum header count, so a peer's request could cause a storage error. The response now falls back to
  the first delivery's proof.
- The catch-up test assumed that a lag of more than one window needs fetched certificates. A replica holds two windows, so
  it caught up from acks alone. The test now uses a lag of five.
