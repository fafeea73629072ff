# Removing the largest items of a node's profile

## Problem

The last subscriber is late because its machine lacks CPU time, and [fewer threads](node-threads.md) had gained only 4%. The goals, against
5fc7d67, were 0.58 times the CPU time in `node_cost`, keeping up on 0.3 cores, and 1.7 times the rate of `local-throughput`. **All three are missed.**

## Method

```sh
target/release/examples/node_cost target/release/rivenhall --interval-ms 30 --seconds 22 --disk-budget 1200MiB --unix-socket
```

The same binary took 0.6 to 1.0 cores within minutes, also on an idle virtual machine. So two builds ran **at the same time on the same four cores**,
without LTO, and their difference then repeated to about 1%. Smaller changes are shares of timer samples, from one profile on each side. The
load average was 30 to 100, on Zen 4.

## What each change gains

| Change | Gain, in percent of the node | Kept |
|---|---|---|
| TLS records encrypted from the source and decrypted in place | Paired: 0.680 to 0.655 cores, and 0.684 to 0.651 | No |
| The next four together | Paired: 0.626 to 0.587, and 0.661 to 0.618 | |
| B10 counts only eligible reports, instead of reading `f+1` acks per delivery | `mark_shown`: 2.1 to 1.0 | Yes |
| Votes stay in their buffers, and a stored batch counts only its own | `certify_chain`: 3.0 to 2.8 | Yes |
| Signature tables prefetched during the additions, with 8-bit digits | The sums: 5.9 to 4.2 | The prefetch |
| An ack shares the write of its batch | About 3,300 to 2,200 writes a second; the first is from an earlier `strace` | Yes |
| 8-bit digits, given the prefetch | The sums without their inversion: 3.2 and 3.5 to 2.7 and 2.8 | No: 21 MiB more |
| The base advances without reopening a segment per header | It made 700 `openat` calls a second; not measured alone | Yes |
| Hashing without regrown vectors, and without a sort for equal sizes | Those took 1.0; not measured alone | Yes |
| Our own BLAKE3 lanes, with partial blocks | 6.0 against 7.0 GB/s; about 1 by estimate | No |
| The program's code in huge pages, by a preloaded library | Paired, once: 0.781 to 0.758 | No |
| mimalloc's purge delay at 30 s | Paired, once: 0.690 to 0.699 | No |
| Without the allocator's stacks | Paired: 0.643 to 0.664, 0.629 to 0.641, and 0.674 to 0.693 | The stacks stay |

- **The record layer** is [`tls-records.patch`](../../experiments/tls-records.patch). It leaves one copy in user space per received byte and none per sent
  byte, instead of three and one. rustls's unbuffered interface still copies each record, so it has its own nonces and key updates, in 700 lines. In
  `local-throughput` on four cores, the nodes took 10.5, 10.2 and 10.1 µs per message instead of 13.1, 10.3 and 10.8. That does not justify
  cryptographic code outside the library. The remaining copy, into the batch's cold buffer, takes 1.6%.
- **The BLAKE3 kernel** is [`blake3-lanes.patch`](../../experiments/blake3-lanes.patch). Its first version reached 4.3 GB/s, because of a branch per lane and
  a transposition by general permutations. I had expected 2.5%, and forgot that the library's assembly would be faster on the whole blocks.
- **`node_cost`'s peers had to follow the new dissemination.** They made the node the exit of its whole region, so it sent 156 MB/s. They also sent no
  timestamps, so a starved node never noticed its queue. They now skip a congested node as a relay, and thin their acks as it asks. They still announce
  nothing and answer no request, so a real node has more frames, and a node that is behind is not modeled. [That came later](catch-up-cost.md).

## Beside 5fc7d67

Three alternating rounds on an idle machine, with release builds. Each version has its own mock peers.

| Main with stripes from 16 KiB, on 8 cores | 5fc7d67 | Main |
|---|---|---|
| `node_cost` with a subscriber over TLS: cores | 0.68, 0.65, 0.72 | 0.68, 0.69, 0.65 |
| ... over a Unix socket | | 0.69, 0.66, 0.68 |
| ... sent MB/s | 79 | 96 |
| On 0.3 cores: thousands of messages/s; p99, s | | 26, 23, 30; 4.5, 5.1, 3.6 |
| On 0.4 cores | | 42, 46, 48; 1.3, 1.1, 0.8 |
| `local-throughput`: thousands of messages/s | 79, 127, 108 | 131, 131, 141 |
| ... µs per message and node | 16.5, 10.2, 11.2 | 9.9, 9.5, 8.9 |

Stripes then started at 64 KiB, so the node sends as much as 5fc7d67 does. Another machine, without IFMA, with `node_cost` on four cores:

| At ba26274b | 5fc7d67 | Main | Ratio of the medians |
|---|---|---|---|
| `node_cost` with a subscriber over TLS: cores | 0.83, 0.71, 0.60 | 0.53, 0.72, 0.62 | 0.87 |
| ... over a Unix socket | | 0.49, 0.52, 0.65 | 0.74 |
| On 0.3 cores: thousands of messages/s; p99, s | | 35, 26, 21; 2.7, 4.7, 4.9 | |
| On 0.4 cores | | 49, 49, 39; 0.7, 1.0, 2.3 | |
| `local-throughput`: thousands of messages/s | 87, 114, 117 | 128, 103, 127 | 1.11 |
| ... µs per message and node | 16.6, 11.1, 9.1 | 8.6, 9.8, 8.7 | 0.79 |

The ranges overlap, so these ratios are weak evidence. They also include the changes to dissemination, the log and the clients.

## What stands in the way

Percent of the samples at the reference load, with the earlier relays, the record layer and the next four changes:

| Part | Percent |
|---|---|
| Peers: the kernel's send and receive paths, AES, the copy into the batch | 18 |
| The engine, in which no function has over 2 by itself | 17 |
| The log; maintenance with segments of 16 MiB; the subscriber's stream | 14; 11; 12 |
| Hashing and checking bodies | 9 |
| Ed25519; coding and hashing acks | 5; 4 |

- **The profile is flat.** In this workload the kernel and the cryptographic loops alone take about half of the time, which is nearly the goal. The rest is
  probably cache misses in code that runs once per batch or ack, so only fewer of those would remove it.
- **Waking other cores costs about 13%.** On an idle machine, the node took 0.71 and 0.69 cores on four cores, 0.68 on two and 0.60 on one.
- **An older CPU has a higher floor.** Without AVX-512, AES took 10% of the samples, Ed25519 10% and BLAKE3 7%, and on 0.35 cores 10%, 9% and 13%.
- **A backlog halves the cost without a mode.** A congested node sends 1 MB/s instead of 96, and verifies 2,000 to 3,400 signatures a second instead of
  4,200. It then takes 0.35 cores and its subscriber 0.06. With less, it still reads nearly all input, and the subscriber's stream is what falls behind.
- **At 1,000 nodes,** `replica_cost` has these shares: the two scans of every chain for reports 19%, decoding acks 8%, indexing votes 6%, encoding acks 5%,
  and their hashes 4%. All else in `insert_ack`, which includes the columns of `claims.rs`, is 1.6%, so those stay. That benchmark steps every 200 µs, which overstates the
  scans. Next would be a set of the chains whose count has reached its threshold, and the [shared table of tips](ack-cost.md). Neither is built.
- Not tried: profile-guided optimization, which suits a flat profile but needs a second build.

## The latency of 32 nodes

`regions-32` on a tmpfs and 32 cores, in the same three rounds. The figures cover both phases. The goal is 343 ms.

| Variant | Completion p50, ms | p99, ms | The nodes' CPU seconds |
|---|---|---|---|
| Main | 343, 343, 344 | 407, 400, 402 | 269, 242, 238 |
| A sustained interval of 20 ms instead of 30 | 312, 314, 313 | 362, 362, 359 | 305, 313, 314 |
| ... and no moderation of wake-ups | 307, 310, 309 | 341, 345, 348 | 333, 363, 356 |

So the gap is the waits that save CPU time: 41 ms for 26% of it, and 16 ms for 13% more. The defaults stay, because the machines that set the
p99 of 64 nodes lack that time.
