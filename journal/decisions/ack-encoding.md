# The signed format of an ack

## Problem

Four designs change the ack: flat tips, writer incarnations, unsettled chains, and epochs with acceptances. A certificate repeats the
signed statement `q` times, and that statement listed every forked and unreported chain. Adding to it would inflate every certificate.
At 1,000 nodes, hashing an ack also took twice as long as its signature.

## Where each fact goes

| Fact | Where | Cost in a certificate |
|---|---|---|
| Epoch, signer, counter, voter incarnations (B8) | The statement | Repeated for each vote |
| A chain's tip, and whatever makes it only a report | That chain's leaf | The tip |
| Delivered and released heights | A digest under `progress_digest` | None |
| Anything else about the signer | `SignerStatus`, beside that digest | None |

A proof does not carry its tip's status. A certificate needs a plain vote, and an opening needs a tip that exactly its incarnation
supersedes, so the verifier supplies the status. Proofs therefore keep their fields, and so do certificates, openings, ranges and
archives. An explicit status would have needed a version in each of those containers.

An earlier statement starts with its epoch, which was always 0. A current one starts with 1, so the same byte tells them apart.

A leaf has no node ID. Its index is the chain's rank in the committee of the statement's epoch, so an epoch can omit a sealed chain at no cost.
A sparse tree over IDs needs no committee, but with 64 live chains among 4,096 IDs its paths would have up to 12 digests instead of 6.

The progress is hashed as fixed-width integers, from its values and not from received bytes, so that a connection can encode it freely.

## The tree

`experiments/ack-tree` on one core with AVX-512: the fastest of 200 samples, in the median of three runs, which differed by under 8%.
Sizes are computed from the encoding.

| µs per root; KB per certificate | 4 nodes | 64 | 256 | 1,000 | 4,096 |
|---|---|---|---|---|---|
| Binary, hashing every tip (before) | 0.31; 0.7 | 1.69; 16.1 | 5.91; 75.2 | 23.0; 338 | 91.9; 1,562 |
| Binary, with cached hashes of tips | 0.20; 0.7 | 1.04; 16.1 | 3.20; 75.2 | 11.6; 338 | 45.8; 1,562 |
| **4 cached hashes per leaf** | 0.16; 0.8 | 0.75; 17.5 | 2.25; 80.9 | 8.15; 360 | 32.1; 1,652 |
| 8 | 0.28; 0.8 | 0.66; 21.8 | 1.83; 97.8 | 6.45; 426 | 25.3; 1,923 |
| 16 | 0.55; 0.8 | 0.85; 31.7 | 1.62; 137 | 5.72; 580 | 21.6; 2,554 |
| BLAKE3's own tree, proofs of one chunk | 0.16; 0.8 | 1.07; 53.0 | 1.61; 222 | 7.67; 910 | 20.3; 3,905 |

The guess was that BLAKE3's own tree would be much the fastest. It is not: a chunk is 16 sequential compressions, and 64 chains fill only two
SIMD lanes. It triples every certificate. Most of the gain comes from hashing each tip once instead of once per ack, which needs no new format.
Four hashes per leaf save another 29% for 7 to 9% of a certificate. Eight would save 21% more for another 18 to 25%.

That cache then [lost to cache misses](ack-cost.md), so every ack hashes its tips. Four hashes per leaf save the same time, which is 15% of the root.

A header's digest as the leaf would need no cache. But an opening carries tips without their headers, so the leaf must cover the height and incarnation.

## Changed tests

An independent reading found the two changed error messages as strict as before, and one check weaker. A proof no longer shows its tip's status.
So the simulator checks that a vote is not on a forked chain only for quorums that a node assembles, and no longer for certificates that it stores.
