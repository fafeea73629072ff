# The cost of an ack

## Problem

With acks ahead of their batches, every quorum search read each signer's queue, at several cache misses per signer. A node that lagged by
1 s needed four to five times the CPU of a live one, which [prolonged its lag](scale-collapse.md). At 1,000 nodes an ack also had 7.7 KB,
mostly varints of delivered and released heights. A prototype with warm caches promised 16 µs per ack.

## Decision

- **Votes are indexed by tip on arrival** (`votes.rs`), whether or not the batch is stored. A search reads no ack.
- **Reports are counted incrementally** for 16 heights per chain (`reports.rs`).
- **A connection sends two bytes per chain** (`compact_ack.rs`): the tip's slot, and two nibbles with the heights relative to the tip.

## Results

`replica_cost --rate 2000`, with an interval of 30 ms, or 220 ms at 1,000 nodes. Each cell has six runs, from three alternations of both
builds, on a machine with a load average of 120 to 190 on 32 cores. The tally changes only the first column, and the encoding the others.

| Nodes; batch delay | Cores of the replica | Cores of encoding | Cores of decoding, with signatures |
|---|---|---|---|
| 64; none | 0.06-0.11 → 0.05-0.06 | 0.014-0.025 → 0.010-0.013 | 0.08-0.13 → 0.07-0.08 |
| 256; none | 0.38-0.49 → 0.45-0.56 | 0.13-0.18 → 0.11-0.13 | 0.36-0.46 → 0.40-0.45 |
| 256; 1 s | 1.5-2.4 → **0.91-1.07** | 0.17-0.27 → 0.14-0.15 | 0.46-0.72 → 0.46-0.54 |
| 1,000; none | 0.81-1.41 → 0.64-0.79 | 0.19-0.27 → 0.14-0.17 | 0.41-0.67 → 0.39-0.53 |
| 1,000; 1 s | 3.8-6.6 → **0.74-1.04** | 0.22-0.30 → 0.16-0.21 | 0.44-0.80 → 0.43-0.53 |

A live node of 256 gains nothing, and may lose a tenth. The index adds 8 MiB there, and about 50 MiB at 1,000 nodes.

`decode_cost`, two alternations, without the signature. Heights are above 100,000, as after an hour.

| Nodes; connections | Bytes per ack | Encoding, µs | Decoding, µs | Decoding with cached hashes, µs |
|---|---|---|---|---|
| 64; 14 | 1,110 → 788 | 3.8-6.5 → 3.9-4.6 | 4.6-7.9 → 7.0-8.6 | 7.9-10.0 |
| 256; 16 | 2,531 → 1,248 | 12-17 → 8-10 | 14-21 → 15-18 | 18-27 |
| 1,000; 16 | 7,739 → 2,736 | 40-43 → 21-22 | 42-47 → 48-49 | 52-73 |
| 1,000; 125 | 11,773 → 6,770 | 45-49 → 24-34 | 45-50 → 50-59 | 62-82 |

Decoding did not get faster. A connection now has twice the slots per chain, which saves bytes and costs cache.

## What failed

Each of these looked cheaper by its instruction count. The profiles showed about 60 ns per chain in loops of a few instructions: the cost of an
ack is the cache lines that it touches.

| Attempt | Result |
|---|---|
| Keep each tip's hash in the connection's dictionary, which halves the compressions | Slower, as in the last column above. Reading 32 more cold bytes costs more than hashing 48 hot ones. |
| A lower bound on the missing reports, and an exact count when it reaches zero | That count read one height from each ack, and took 17% of the profile. The live replica of 1,000 took 0.8 to 1.2 cores. |
| Insert each vote straight into a `BTreeMap` | About 68 µs per ack at 1,000 nodes, against 40 before. Hence the buffer per height. |
| Search again after as many votes as were missing | Most of those come from signers that have voted already. Searches took 18% of the profile at 256 nodes. Hence the bit per signer. |

## What stands in the way of 16 µs

Estimated from the profiles at 1,000 nodes, where an ack costs about 150 µs in all:

- **An ack has 64 bytes per chain in memory.** Decoding, indexing, logging and forwarding each pass over it, and over a dictionary of their
  own. One table of tips per process, with a 4-byte index per chain, would cut those passes to a twelfth. It was not built. Its entries must
  outlive every ack that names them, and liars can fill it.
- **`claims.rs` writes a column of an `n` by `n` matrix** twice per ack and once per batch, at about 8 µs each.
- **Every ack is verified.** Only those that a newer one in the same bundle supersedes are skipped. A node needs `q` votes, but it cannot tell
  which acks those are before it has read them, and it needs every signer's releases. Sampling belongs where acks are requested.

A lying signer's invented tips each take an entry in the index. By the entries' sizes, `f` such signers can about double the memory for acks.
