# Representation of dependencies

## Problem

A batch must say what its sender had delivered (B1). The header goes to every node and into every
certificate. The exactly-once rules also ask, for each delivered batch, whether a given batch of
another chain is in its causal past (D2 to D4).

## Options

Bytes per header, and per node and second, from `python3 experiments/dependency_encoding.py` (a
model with Zipf senders and a day's heights; it takes two minutes):

| Representation | 64 nodes, 500/s | 64 nodes, 50,000/s | 256 nodes, 50,000/s | 1,000 nodes, 5,000/s |
|---|---|---|---|---|
| Hash links to each new tip, as in a DAG | 736 B | 2,208 B, 13.7 MB/s | 8,475 B, 50.4 MB/s | 16,857 B, 31.1 MB/s |
| Vector of 64-bit heights | 512 B | 512 B, 3.2 MB/s | 2,048 B, 12.2 MB/s | 8,000 B, 14.7 MB/s |
| **Vector of varint heights** | 195 B | 256 B, 1.6 MB/s | 884 B, 5.3 MB/s | 3,000 B, 5.5 MB/s |
| Changes since the parent | 41 B | 119 B, 0.7 MB/s | 563 B, 3.4 MB/s | 1,263 B, 2.3 MB/s |

A vector per message instead of per batch would be 256 B x 50,000 = 12.8 MB/s.

## Choice

The varint vector. Digests add nothing: a dependency is certified, and a height has one certified
batch. I expected the delta to be an order of magnitude smaller. Under load nearly every chain moves
between two batches of one sender, so it saves half, which is 0.9% of the payload. In exchange a
header would mean nothing without all its ancestors: a certificate could not show its dependencies,
and each chain would need an accumulated vector in memory anyway. With the full vector, "is this in
the causal past" is one comparison.

A delta can still be used on the wire, since the receiver has the parent and can rebuild the signed
bytes.

## The causal past is the header's own vector

A lying sender can list a batch and omit that batch's dependencies. D2 and D3 could use the
transitive closure, at the cost of keeping a vector for every delivered batch that might be named.
They use the header's vector alone. All honest nodes then agree, because the answer depends on the
header only. If a copy is transitively after its original but does not say so, the two count as
duplicates; the original is delivered first everywhere, so everyone shows it and skips the copy.
