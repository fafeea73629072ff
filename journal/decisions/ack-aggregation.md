# Aggregating a region's acks

## Problem

At 1,000 nodes a round of acks is a million tips at every node. That sets the interval of 600 ms, and so an ideal p99 of 1,345 ms
against a target of 1.5 s. [On paper](../measurements/scale.md#aggregation-on-paper-only), aggregation helps only if a region signs the same tips.

## The prototype

`experiments/ack-aggregation` (`cargo run --release`) runs one node's part of a round. A region's aggregator proposes a vector, its
members sign that, and every node receives 8 vectors with their multi-signatures. Vectors are encoded, decoded and hashed by the
product's code in all rows. Sockets, the tally and the log are in none. Three runs on a busy machine with IFMA, each the median of 9 rounds:

| Per round and node | 64 nodes | 256 | 1,000 |
|---|---|---|---|
| **All-to-all** | 0.7-1.4 ms, 39 KB | 5.7-9.2 ms, 521 KB | 61-67 ms, 7,523 KB |
| One vector with a list of Ed25519 signatures | 1.3-2.2 ms, 9 KB | 4.4-8.5 ms, 33 KB | 15-17 ms, 124 KB |
| One vector with a BLS aggregate | 8.7-12.9 ms, 6 KB | 9.2-13.6 ms, 18 KB | 10-15 ms, 62 KB |
| What the Ed25519 aggregator adds; with one wrong share | 0.2; 0.5-1.2 ms | 0.5-0.8; 2.0-3.6 ms | 1.7-2.0; 7-9 ms |
| What the BLS aggregator adds; with one wrong share | 1.1-1.5; 10-13 ms | 1.1-1.6; 35-50 ms | 1.3-1.8; 131-212 ms |

I had assumed that aggregation means BLS. The gain comes from the common vector: a plain list of signatures has nearly all of it, without a
second kind of key. The list uses dalek's batch verification, and the product's key tables would make it cheaper still. With BLS, one
lying member costs its aggregator a pairing per member in every round, until it is excluded. Bisection would reduce that.

## Decision: not adopted

| | All-to-all | Aggregated |
|---|---|---|
| At 64 nodes | The cheapest | Twice to twelve times the CPU |
| At 1,000 nodes and 600 ms | 0.11 cores for this work, of the protocol's 0.25 and the node's 0.7 | 0.03 cores, and by my estimate 0.1 less in the tally and the log |
| A member lacks one batch | Its ack counts for 999 chains | It cannot sign, and needs the all-to-all path |
| An aggregator lies or stalls | | Its region needs the all-to-all path |
| Progress for retention and repair | In the ack | Needs its own messages, which are quadratic again |

The protocol is within its limit of half a core and 1 GiB without it. The fallback would have to carry the full load whenever liars
choose, so a node could not be smaller. What aggregation buys is a shorter interval without faults. Beyond 1,000 nodes it is
necessary, and I would start with the Ed25519 list.

## Aligned phases: on paper

If all nodes sent batches at the same instant and acks a fixed time later, a message would wait for one interval instead of 1.8.
But a round's work would then come in two bursts on the critical path. A round takes a node of 1,000 about 0.4 s of CPU time, which is
as much as the 0.8 intervals saved. It can pay only where cores are mostly idle.
