# Signature verification: one batch per bundle

## Problem

At 64 nodes and 10 ms intervals, a node receives up to 12,700 acks and headers a second. At 38 µs each, their signatures
take half of the one core that the process may use.

## Measurements

Microseconds per signature of distinct signers, with ed25519-zebra alone in a release build. Each figure is the shortest of
300 repetitions, and each cell has three alternating runs on a shared AMD EPYC with AVX-512.

| Batch size | curve25519-dalek's default backend (AVX2) | Its AVX-512 IFMA backend |
|---|---|---|
| Alone | 38.8, 41.9, 43.8 | 23.1, 22.9, 23.2 |
| 2 | 37.4, 38.4, 34.7 | 25.3, 24.6, 24.3 |
| 4 | 29.9, 30.3, 27.4 | 20.9, 20.7, 19.3 |
| 8 | 26.3, 25.7, 23.2 | 18.5, 18.3, 16.8 |
| 16 | 24.4, 24.7, 22.4 | 18.3, 17.8, 16.3 |
| 43 | 25.3, 25.2, 22.7 | 19.1, 19.0, 17.1 |

The design expected a batch to halve the cost. It saves about 40%, and all of that by size 8, the size of a relay's bundle.
The IFMA backend saves 30 to 45% by itself. It is selected at run time, but compiled in only with
`--cfg curve25519_dalek_backend="avx512"`.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What forms a batch | The frames that are complete on one connection; a certificate; a range | One verifier task for all connections: larger batches gain nothing, and every message would take one more task switch |
| The coefficients | A hash of all keys, messages and signatures | An RNG: the protocol crate and the simulator have none |
| A batch fails | Verify one by one, to name the signer | Bisection: the connection closes anyway, so a liar doubles the cost of one bundle per handshake |
| Duplicates | The last 32 valid pairs of digest and signature per signer | The digest alone: a liar could attach a wrong signature to a known statement, and an honest node would forward it or put it in a certificate |

Deferring the signature check first reported a forged header as a wrong body digest, which a test caught. The batch is now
verified even when a later check fails, and its fault comes first.

## Tables for the committee's keys

The keys are fixed, so `sB - kA` can be a sum of 58 precomputed points, without a doubling or a decompression. The sum is compared
with `R`, and the library decides every signature that differs, so the verdict remains that of ZIP 215. With a few keys in the
cache, a signature took 12 µs in a bundle of 8, and 15 µs alone.

That did not last with 64 keys and payloads passing through the cache. Cores to decode and verify in `replica_cost`, at 64 nodes,
19 ms and 10,000 messages/s: five alternating runs of three repetitions on an idle machine. The table rows also have fewer allocations.

| Verifier | Median | Range |
|---|---|---|
| The library's batches | 0.211 | 0.191 to 0.258 |
| Tables with 8-bit digits, 42 MiB | 0.197 | 0.170 to 0.251 |
| Tables with 5-bit digits, 8 MiB | 0.188 | 0.172 to 0.204 |
| The library's batches, IFMA backend | 0.168 | 0.159 to 0.223 |

I had replaced the batches by 8-bit tables on the first figure alone. They are still the default, although the last row is faster.
`experiments/ifma-batches.patch` has that verifier.

## Own field arithmetic, in SIMD lanes

Ed25519 was half of `replica_cost`'s profile at one message per batch. The tables above were bound by the library's point type: it has
no addition of affine points, and its SIMD backends are private. Cores to decode and verify, at 64 nodes, 20 ms and 3,000 messages/s,
in three alternating runs. The second machine was busy with other work, and equal code differed there by a factor of 1.9.

| Verifier | Key tables | Idle machine, without IFMA | Busy machine with IFMA |
|---|---|---|---|
| The tables above | 40 MiB | 0.149, 0.144, 0.156 | 0.137, 0.173, 0.208 |
| The same, in the runs of the last three rows | 40 MiB | 0.144, 0.147, 0.141 | |
| The library's batches | None | 0.185, 0.186, 0.197 | |
| The same, with its IFMA backend compiled in | None | 0.191, 0.189, 0.188 | |
| **Affine tables, one lane** (other CPUs) | 24 MiB | 0.126, 0.123, 0.126 | 0.100, 0.176, 0.146 |
| Affine tables, four AVX2 lanes | 24 MiB | 0.127, 0.119, 0.115 | |
| **Affine tables, eight IFMA lanes** | 3.4 MiB | | 0.080, 0.063, 0.076 |

The sum alone, with 4-bit key tables on the busy machine, in µs per signature:

| Bundle size | 1 | 2 | 8 |
|---|---|---|---|
| Eight IFMA lanes | 7.0 to 9.5 | 4.6 to 6.1 | 2.8 to 6.6 |
| Four AVX2 lanes, `experiments/avx2-lanes.patch` | 20 to 27 | 17 to 23 | 15 to 16 |
| One lane | 17 to 18 | 16 | 14 to 16 |

- I first wrote only the IFMA code, with the library's batches for other CPUs, because the earlier table showed no clear difference.
  On the first machine that version ran at the library's speed, 28% slower than before. Machines of one model name differ in this.
- AVX2 needs 100 multiplications and a long carry chain per product, and gained nothing clear on either machine.
- The lanes hold parts of one signature, not eight signatures, because a direct connection's bundle has only two.
- `ed25519-simd` 0.1 was not tried: it compiles only for CPUs with IFMA.

The price is 600 lines of arithmetic, in a crate of its own because it needs `unsafe` to select instructions. It can only confirm a
signature, by reproducing its `R`. So a wrong sum costs time, as the library then decides. A forger would have to control the wrong
result. Tests compare the field with big integers at the limb boundaries, and the sums with the library for every torsion component.

Verifying fewer acks would now save about 0.01 cores at most, so [it stays unbuilt](../measurements/scale.md#verifying-only-the-deciding-acks-not-built).

A later review compared both instruction paths with dalek and zebra on 1,013,760 signatures, with overflow checks on: bundles of
1 to 44, both table sizes, keys and `R` with torsion, non-canonical `R` and altered `s`. Every sum matched, and zebra accepted
all 320,634 that the tables confirmed. One wrong result would be predictable: a `z` of zero makes every encoding of its bundle zero.
The complete formulas exclude it, and an assertion now checks that. The tests run the IFMA path only on a CPU that has it.
