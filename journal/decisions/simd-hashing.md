# Hashing many small inputs in SIMD lanes

## Problem

BLAKE3 hashes 2 KB of a large input in 0.3 µs, but a 2 KB input in 2 µs, because each of its 16 lanes takes a 1 KiB chunk. With
its fingerprint, leaf and tree node, a message cost 2.5 µs. An ack, with 127 small hashes, cost 19 µs before its signature.
At 50,000 messages and 6,300 acks a second, that is a quarter of a core.

## Options

| Option | Result |
|---|---|
| BLAKE3's own tree over the body, with salted, chunk-aligned messages | Not built. A 2 KiB payload with metadata takes three chunks (0.5 µs on paper), and a 100-byte one a whole chunk. A chunk's hash depends on its position, so a certificate could not be checked without the payload, and fingerprints would need a second pass. |
| Chunks of different messages in the lanes | Chosen. Every digest stays standard BLAKE3, so certificates, salts and the comparison with `b3sum` are unchanged. Only an ack's leaf grew, from 48 bytes to one block. |

The price is `blake3::platform`, which is public but undocumented and unstable, and that the chunk flags are set in this
repository. The compression functions are the library's. Its version is pinned, and tests compare every input size up to
17 KiB and every lane count with `blake3::hash`.

## Measurements

The example `decode_cost` of `rivenhall-protocol` at `opt-level = 3` without LTO: microseconds per ack or message to decode,
validate and hash, without signatures. Three alternating runs on a shared AMD EPYC with AVX-512.

| Input | One by one | In lanes |
|---|---|---|
| Ack of 64 chains, in a bundle of 8 | 19.3, 19.3, 19.2 | 7.0, 6.9, 7.1 |
| 1 message of 2 KiB | 3.91, 4.84, 3.95 | 4.20, 4.18, 3.75 |
| 3 of 2 KiB | 2.98, 3.47, 3.19 | 2.92, 2.63, 2.44 |
| 8 of 2 KiB | 2.61, 2.70, 2.69 | 1.55, 1.32, 1.30 |
| 100 of 2 KiB | 2.46, 2.50, 2.50 | 0.98, 0.85, 0.86 |
| 100 of 41 to 4,100 bytes | 3.39, 3.45, 3.47 | 1.72, 1.59, 1.54 |
| 1,000 of 100 bytes | 0.84, 0.84, 0.85 | 0.62, 0.53, 0.51 |
| 1 of 1 MiB | 138, 148, 146 | 145, 143, 141 |

In lanes, an ack's time also includes encoding it again for the log, which [compact acks](compact-acks.md) made necessary.

In a full batch, a 2 KiB payload costs 0.33 µs more than a 100-byte one, which is the roofline. The other 0.5 µs is
validation of names, the summary and the fingerprint. Batches of up to three messages gain little, because they cannot fill
the lanes. Hashing across the batches of a bundle would help them; it was not built.

## Parents and fingerprints

A 2 KiB message still took three compressions in one lane: its two chunks' parent, and the two blocks of its fingerprint. They were
0.02 cores on 64 machines. Parents and whole fingerprint blocks now share lanes too. A partial block cannot, because the library's
lanes take only whole ones. `decode_cost`, in µs per message without the signature, in three alternating runs:

| Batch | Before | After |
|---|---|---|
| 1 message of 2 KiB | 3.96, 3.88, 3.84 | 4.20, 4.00, 4.08 |
| 8 | 1.29, 1.27, 1.25 | 1.17, 1.14, 1.13 |
| 100 | 0.86, 0.85, 0.81 | 0.64, 0.62, 0.61 |
| 1,000 of 100 bytes | 0.55, 0.56, 0.51 | 0.41, 0.37, 0.38 |
