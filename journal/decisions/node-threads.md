# One thread or several, and the cost per message

## Problem

At the reference load a node took 10.4 µs per message, and a program that does only the work per byte takes 4.2. The goal was 0.58 times
5fc7d67. The guess was that hand-offs between threads, copies and allocations make up the difference. **The goal is missed:** the ratio is
1.03 with a subscriber over TLS, and 0.95 over a Unix socket.

## Method

```sh
target/release/examples/node_cost target/release/rivenhall --interval-ms 30 --seconds 22 --disk-budget 1200MiB [--unix-socket] [--core-percent 30]
```

Three alternating rounds on an idle machine of 32 cores. Five instances ran at once on 4 cores each, and shared the cache, the memory and the disk.
That raised 5fc7d67 from 0.51 cores to 0.69 (0.67 to 0.74 in 15 runs). `local-throughput` ran alone on 8 cores. The build had stored
batches for subscribers, causal confirmation, takeovers and the new tally. The variants are in `experiments/one-thread.patch`.

## Options

| Variant | Node cores | Messages/s on 0.3 cores | `local-throughput`, thousands/s | ... µs per message |
|---|---|---|---|---|
| 5fc7d67 | 0.68, 0.69, 0.70 (medians) | | 130, 100, 126 | 9.2, 10.7, 9.7 |
| Subscriber over TLS | 0.78, 0.71, 0.68 | | 133, 130, 117 | 9.0, 9.5, 10.1 |
| **Over a Unix socket,** as all later rows of the first two columns | 0.64, 0.77, 0.66 | 14,300, 16,600, 17,500 | | |
| The same, but running commits count towards a commit's 1 MiB, as today | 0.65, 0.65, 0.65 | 8,700, 18,300, 22,900 | 145, 144, 112 | 8.9, 8.9, 11.1 |
| Commits of 4 MiB | | 8,900, 14,900, 21,600 | 120, 123, 107 | 9.8, 9.5, 10.8 |
| Without the allocator's stacks | 0.73, 0.73, 0.65 | | 132, 113, 103 | 9.5, 10.2, 11.3 |
| One worker | 0.64, 0.68, 0.64 | | | |
| Peers and engine on one thread, without work stealing | 0.62, 0.62, 0.62 | 17,100, 20,000, 25,700 | 130, 132, 100 | 8.8, 9.1, 11.0 |
| ... and the clients too | 0.69, 0.71, 0.64 | 5,000, 6,000, 10,400 | 141, 112, 110 | 8.8, 9.1, 10.2 |
| ... and the log's writes too | 0.71, 0.68, 0.59 | 13,600, 12,100, 19,800 | | |
| One thread for peers, engine and clients, polling every 8 ms instead of 6 | 0.67, 0.61, 0.56 | | | |

Unless starved, every variant had a p50 of 318 to 323 ms and a p99 of 379 to 385. None kept up on 0.3 cores, with a p99 of 4.6 to 8.3 s.

## Decisions

- **Two workers stay.** One thread for peers and engine saves 4%, and delivers about a fifth more when starved, which is within that column's noise.
  It would limit receiving, catching up and verifying to one core. With the clients on that thread too, a starved node's subscriber gets a third as much.
- **The allocator's stacks stay.** Without them, `local-throughput` cost 5 to 11% more per message in each round.
- **Larger commits under a backlog** gained nothing, so the threshold is unchanged.
- The cache of recent batches is now a queue instead of two B-trees. Inserting had been 0.9% of the samples; the gain is too small to measure.

## What stands in the way

Percent of the node's samples, by call stack, in one run each on a busy machine. The first was before the new tally, with TLS to the subscriber.

| Part | Reference load | On 0.35 cores | `local-throughput` |
|---|---|---|---|
| Receiving from peers: system call, decryption, copies | 10.5 | 14 | 10 |
| Sending to peers: encryption, system call | 9 | 25 | 11 |
| Hashing and checking bodies | 8.5 | 9.5 | 6.5 |
| Ed25519 | 6.5 | 4 | 1 |
| Coding acks | 3.5 | 2 | |
| The engine | 14.5 | 10 | 6 |
| Clients | 15 | 5 | 30 |
| The log | 15 | 9 | 24 |
| Maintenance | 12 | 12 | 7 |
| Tokio's parking, and starting the log's jobs | 2 | | |

- **Hand-offs are not the cost.** Removing all of them changed nothing beyond the noise.
- **Copies are cheap, and cache misses are not.** The two copies inside rustls take 0.5% each. The one into the batch's buffer takes 1.8%, and would
  remain as the same misses in a decryption into that buffer. So I did not build a TLS record layer of our own.
- **A backlog already halves the cost.** The starved node received 100 MB/s on 0.30 cores, and verified 1,160 signatures a second instead of 4,150.
  But it delivered a quarter of that. Its mock peers never stop asking it to relay, which is a quarter of its time, and nothing makes it finish what it has
  before it reads more. The scrub does not appear in either profile.
- **Maintenance follows the segment count.** Each segment replaces the manifest about twice, in two copies, and every eighth the base. This budget has segments of 16 MiB,
  and one of 4 GiB or more has a quarter as many.
- **`local-throughput` lasts 5 s,** so the log's first touch of the page cache is 17%, and filling spares 5%. The testbed's clients take 29% of all CPU time.
- An ack after a batch of 32 KiB or more takes a write of its own, 1.8% in all. Joining them is left to the redesign of the relays.
