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
