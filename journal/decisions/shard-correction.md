# List decoding instead of a Merkle root

## Problem

With one node of 64 away at 100 MB/s, compaction took 0.25 to 0.35 cores on every machine, against a target of 0.1. Machines with
steal time fell 6 to 20 s behind. Over half of that was computing and hashing all 64 shards to keep one, only so that a reader could
[group shards by their root](shards.md#rejecting-wrong-shards). That entry rejected error correction because only 43 nodes are sure
to have had a range. It missed that a node knows how many have: usually 63.

## How many right shards a reader has

Let `d` nodes report a range as delivered. Up to `f` of them lie, and `L = q - f - k` may lose their disks, as before. That leaves
`h = d - f - L` right shards, beside up to `f` wrong ones. An absent member is not counted among the `f`: it may be honest and only slow.
At 64 nodes, `f = 21`, `k = 16` and `L = 6`.

| Option | Needs `h` | Needs `d` | Result |
|---|---|---|---|
| Merkle root | 16 | 43 | 2.9 ms per range of 2,233 KiB at every holder, instead of 0.17. **Kept below 56.** |
| Unique decoding | 37 | 64 | `2f + k = 58` looks sufficient, but leaves no disk loss to spare. With all six, nobody may be away. |
| The same, after guessing `s` liars | 37 - s | 64 - s | A subset search: 2,600 guesses on average for `s = 8`. |
| `k` chosen from `d` | | | `k = d - 48` is 8 with a region away and impossible with 16 away. Holders see different `d`, and their shards would not combine. |
| Sudan's list decoding | 34 | 61 | A region's outage would need the root. |
| **Guruswami-Sudan, multiplicity 4** | 29 | 56 | A region of 8 may be away. |
| The same, multiplicity 8 | 28 | 55 | About 30 times the work for one node. No multiplicity gets below `h = 27`. |
| Fingerprints under each holder's secret key | 16 | 43 | The only cheap rule for every `d`. It needs a new hash, uploads of disputed shards, and the root anyway for released files. |

Only the two in bold were built. A list is as good as a unique answer here, because the certificate identifies the right entry.
So one rule cannot replace the root: with 21 nodes away, 16 right shards beside 21 wrong ones are beyond any decoder.

## Conditions

- **Holders decide alone and at different times.** If one honest holder has omitted the path, it has seen 56 reports, so 29 honest nodes
  hold a shard, with or without a path, or the whole range. Otherwise all honest shards have the path. The reader tries both methods.
- **Released shards** have paths and the same codeword, so the file format is unchanged: the path may now be empty.
- **False reports** are among the `f`. Nine liars can withhold their reports and so force the root, which costs what it did before.
- **Nodes that deliver later** only add right shards.
- **Wrong sizes.** Right shards have one size, so each size is decoded separately.
- **Missing shards and abandonment** count as lost disks, as before. What is given up is only the margin beyond the documented six: with one
  node away and 21 liars, 13 disks may be lost instead of 26. Without liars, any 16 shards still suffice.
- **Other sizes.** At 4 nodes the correction quorum is 4, and `k = 1` makes the root cheap. The multiplicity falls above 102 nodes, so
  22 of 256 and 42 of 1,000 may be away. Stored shards rely on these values, and a test pins them.

## Finding the wrong shards

A shard has 70,000 symbols, and a liar may change one. A random combination of the columns would expose all liars at once, but the protocol
crate has no randomness, and a liar can search a 16-bit hash-derived one. So the reader decodes one column in which the shards are
inconsistent, continues with each subset that agrees there, and repeats.

| 64 nodes, 2,233 KiB, minimum of 50 runs of `shard_cost` on a busy machine | Time |
|---|---|
| A holder's own shard | 0.17 ms |
| The same with a path | 2.9 ms |
| Rebuilding from 16 right shards | 3.3 ms |
| Rebuilding from 64, of which the first 21 are each wrong in another column | 69 ms; 653 ms for 85 of 256 |

The own shard uses Horner's rule, which multiplies the sum and not the inputs. So the library's in-place multiplication suffices, the
batches need no copy, and the planned multiply-accumulate kernel with its `unsafe` was not needed.

## What it costs elsewhere

A failed rebuild no longer names a liar. The reader fetches 16 more shards at a time, and a success exposes every sender of a wrong one.
One wrong shard thus doubles the download of its range, where it used to add one shard, and 21 can quadruple it, in memory too. Exposed
liars are the last choice for over a minute. In return, a reader that meets no liar hashes no shard.

## Tests

The decoder is compared with an exhaustive search on 300 small inputs. Downloads run with exactly `h` right shards beside each kind of
lie, at 4 to 64 nodes. Of 1,500 fresh simulator seeds, 946 rebuilt a range, 125 met a wrong shard or proof, and 43 used list decoding.
