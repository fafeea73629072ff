# Ack scheme

## Problem

The target is a completion p99 of 310 ms on 64 nodes in 8 regions, with at most one core per node at
50,000 messages/s. With 10 ms batches that is about 6,200 batches/s. The way that nodes acknowledge
batches fixes both the number of network delays and the number of signatures, so it had to be chosen
before anything else.

## Options

Latency is propagation only, from the worst sender region (São Paulo) to the last node, computed from
`data/regions.toml`. Signature costs are 45 µs for one Ed25519 verification, 20 µs in a batch, and
1,475 µs for a BLS aggregate, measured on 4-core AMD EPYC machines before this code existed. The rows
are arithmetic; only the last one was built.

| Scheme | Delays | Floor | Verifications per node and second | Cores |
|---|---|---|---|---|
| Bracha's echo and ready, unsigned | 3 | above 259 ms | 0 | 0, but no certificate to give an auditor |
| The sender collects acks per batch and sends the certificate | 3 | 423 ms | 6,200 x 43 = 267,000 | 5.3 |
| The same with one BLS aggregate | 3 | 423 ms | 6,200 | 9.1 |
| One signed ack per batch, to everyone | 2 | 259 ms | 267,000 or more | 5.3 |
| **One cumulative ack over all chains per interval, to everyone** | 2 | 259 ms | 6,600 acks + 6,200 headers | 0.26 to 0.58 |

Only the two-delay schemes can reach 310 ms, and only the cumulative one fits in a core.

## Decisions inside the scheme

**Certificates are linear.** The design allowed acked tips on different branches above the certified
batch. That needs a tree of headers per chain, with a bound on what an equivocating sender can put in
it. Here a node stores one branch, and a certificate's tips all lie on one run of headers. Safety is
unchanged, because every linear certificate is also a certificate of the general kind. Progress is
unchanged for an honest sender, which has one branch. P5 holds because an honest node delivers only
on a linear certificate, which it can forward. What is lost: a batch just below a fork may stay
uncertified although a quorum covers it. Its sender has equivocated, so no promise applies.

**Quorums are searched, not maintained.** The first plan kept each signer's best vote per chain. Each
vote pins a whole ack, so a liar could pin one ack per chain and queue slot: 400 MB at 1,000 nodes.
`Tally` instead keeps a short queue of acks per signer and searches it when a contiguous array of
claimed heights says that a quorum is possible. A node whose queues are too short for its lag falls
back on R2.

**An ack that only reports deliveries is deferred** by eight intervals. Otherwise every publish on an
idle cluster causes a second round of acks, and the next publish waits for the interval behind it.

**A peer's ack is stored once, when a quorum first uses it.** A `Quorum` record lists log indexes. A
whole certificate per batch would be 43 proofs of about 380 bytes, as much as the 16 KB batch itself.

## Known costs

An ack carries every tip in full: about 2.9 KB at 64 nodes, so 19 MB/s per node on the wire and nearly
as much in the log at full rate, beside 100 MB/s of payload. Every signature is verified singly, even
those of acks that no quorum needs. The signed statement is only a Merkle root, so omitting known
digests and verifying in batches change no certificate.
