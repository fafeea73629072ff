# Version 0.2.0 on one machine

Commit `dd17029b` against the release `5fc7d67` and against the [baseline](baseline.md). Each series had its own otherwise idle virtual machine of 32 AMD EPYC cores;
those of `dd17029b` lack AVX-512 IFMA. The commits alternated, the older one first, without a warm-up. Each used its own release build and testbed, and the newer
scenario files. Cells list the runs in order. Every scenario passed the check and its expectations. `docs/design/performance.md` has the commands.

## Against 5fc7d67

The throughput scenarios ran on cores 0 to 7. `regions-32` (on a tmpfs), the plain `node_cost` and `filtered-subscriptions` had the machine to themselves.
The three other variants of `node_cost` ran concurrently, on disjoint cores and one disk. So did `slow-sync` and `stalled-disk`, on 8 cores each.
The testbed of `5fc7d67` lacks those options and scenarios. Its `node_cost` measures the load from 25% of the run on, and today's from 50% to 90%.

| Figure | `5fc7d67` | `dd17029b` | Goal |
|---|---|---|---|
| `local-throughput`, messages/s | 90,617, 144,987, 114,580 | 105,188, 94,853, 121,304 | 1.7 times: **missed**, 0.92 |
| ... µs per message and node | 15.1, 8.8, 10.4 | 9.9, 10.8, 9.7 | |
| ... peak memory, MiB | 311, 310, 315 | 317, 319, 321 | |
| `local-throughput-16`, messages/s | 31,426, 38,108, 33,496 | 35,972, 39,903, 34,938 | 40,000: **missed** |
| ... µs per message and node | 14.2, 10.1, 11.4 | 10.9, 10.1, 11.3 | |
| `regions-32`, second phase: completion p50, ms | 466, 466, 466 | 339, 340, 340 | |
| ... p99 | 509, 512, 512 | 380, 380, 380 | 343: **missed** |
| ... receipt p99 | 494, 493, 495 | 412, 412, 412 | |
| ... µs per message and node, both phases | 79, 73, 77 | 98, 95, 99 | |
| ... peak memory, MiB | 134, 132, 132 | 181, 179, 181 | |
| `node_cost`, cores at 49,300 messages/s | 0.71, 0.62, 0.82 | 0.735, 0.643, 0.622 | 0.58 times: **missed**, 0.91 |
| ... with `--unix-socket` | | 0.613, 0.614, 0.677 | |
| ... with `--core-percent 30`: messages/s | | 23,963, 23,178, 20,517 | Keeps up: **missed** |
| ... its p99, ms; memory, MiB | | 4,912, 4,940, 5,279; 563, 531, 638 | 700: **missed**; 1,024 |
| ... with `--core-percent 40`: messages/s | | 34,072, 37,792, 32,169 | |
| ... its p99, ms; memory, MiB | | 3,142, 2,448, 3,464; 513, 473, 584 | |
| `filtered-subscriptions`, third phase: p99, ms | | 27.3, 28.6, 27.5 | 100 |
| ... peak memory, MiB | | 412, 416, 418 | |
| `slow-sync`, at 1,000/s: p50; p99, ms | | 57.9, 58.2, 59.3; 104, 140, 144 | A p50 of 100 |
| `stalled-disk`, second phase: p50; p99, ms | | 13.3, 13.5, 15.1; 20.5, 21.2, 25.9 | A p50 of 100 |

`node_cost` by thread, in µs per delivered message:

| Variant | Peers and engine | Log | gRPC | Maintenance | The subscriber |
|---|---|---|---|---|---|
| TLS | 10.2, 8.8, 8.6 | 1.6, 1.4, 1.4 | 2.3, 2.1, 2.1 | 0.7, 0.8, 0.6 | 2.4, 2.1, 2.1 |
| Unix socket | 9.2, 9.2, 9.8 | 1.5, 1.4, 1.6 | 1.0, 0.9, 1.1 | 0.8, 0.9, 1.3 | 1.1, 1.1, 1.2 |
| 0.3 cores | 6.9, 7.1, 8.2 | 1.1, 1.0, 1.1 | 2.0, 2.0, 2.1 | 0.6, 0.9, 1.0 | 1.8, 1.9, 2.0 |
| 0.4 cores | 6.1, 5.2, 6.6 | 1.0, 0.9, 1.0 | 1.9, 1.9, 2.0 | 0.7, 0.6, 0.9 | 1.9, 1.9, 1.9 |

An earlier series, on another machine:

| Figure | `5fc7d67` | `41557f0e` |
|---|---|---|
| `local-throughput`, thousands of messages/s | 78, 107, 112 | 105, 139, 148 |
| ... µs per message and node | 18.0, 11.0, 10.6 | 10.3, 9.2, 8.5 |
| `regions-32`, second phase: p99, ms | 510, 510, 508 | 382, 381, 380 |
| `node_cost`, cores | 0.73, 0.76, 0.68 | 0.78, 0.78, 0.65 |
| `slow-sync`: p50, ms | | 59, 59, 58 |
| `reconfiguration`: highest latency, ms | | 1,047, 1,034, 1,033 |

The two series give ratios of 0.92 and 1.30 for throughput, and 0.91 and 1.07 for `node_cost`, all with overlapping ranges. **Neither shows a gain over `5fc7d67` beyond the noise.**
The gain in `regions-32` is beyond it, and so is its cost: 27% more CPU time.

## Against the baseline

These four scenarios ran one at a time on cores 0 to 7.

| Figure | `56f7b0e` | `dd17029b` |
|---|---|---|
| `local-throughput`, messages/s | 90,404, 99,686, 105,000 | 129,798, 137,267, 134,480 |
| ... µs per message and node | 14.6, 12.3, 11.5 | 9.6, 8.3, 8.9 |
| `local-throughput-16`, messages/s | 29,654, 31,013, 28,961 | 28,800, 40,413, 40,334 |
| ... µs per message and node | 12.2, 11.3, 12.5 | 13.9, 9.9, 10.2 |
| `sustained-4`, completion p99, ms | 73, 38, 43 | 35, 195, 28 |
| ... µs per message and node | 25.3, 25.0, 25.4 | 21.4, 18.4, 20.0 |
| `idle-latency`, receipt p50, ms | 4.3, 4.3, 4.6 | 5.2, 4.8, 5.2 |
| ... peak memory, MiB | 15, 16, 15 | 67, 68, 73 |

The cause of the 195 ms is unknown.

## Faults and clients

On the machine of the baseline's series, four groups ran concurrently on 8 cores each: `benchmark_clients.py` on the disk, and on a tmpfs `absent-member`, the look-ups, and
`reconfiguration` followed by the private messages. The clients' first rows are 6 to 16% below those of `044a6a0`, which ran alone on another machine.

| Figure | `dd17029b` | Goal |
|---|---|---|
| `reconfiguration`: completion p99; maximum, ms | 691, 704, 707; 1,002, 1,236, 1,033 | A maximum of 2,000 |
| `absent-member`: current after its return, s; peak memory, MiB | 2.5, 2.3, 2.5; 359, 345, 353 | No refusal: met |
| `envelope_cost`, 2 KiB: encrypting; decrypting, µs | 2.7, 1.5, 1.8; 2.5, 1.6, 1.8 | |
| ... per session: sender; reader, µs | 416, 413, 441; 660, 667, 726 | |

`privacy.py`, restricted to 2 KiB, in µs of CPU time per message, public / private. The goals are 3 more at a client and none at a node. The median differences **miss all of them**.

| Interface | Sender | Reader | Each node |
|---|---|---|---|
| Rust | 4.7 / 9.0, 4.3 / 8.7, 4.2 / 7.8 | 4.7 / 7.3, 3.0 / 6.3, 3.7 / 6.8 | 8.8 / 12.0, 8.5 / 11.6, 8.5 / 11.7 |
| Python | 10.0 / 18.5, 8.7 / 16.5, 8.7 / 17.7 | 4.2 / 8.5, 3.0 / 8.7, 4.2 / 7.0 | 9.0 / 13.8, 8.4 / 11.5, 7.9 / 13.2 |

| `benchmark_clients.py` | Thousands of messages/s | Node CPU, µs | Client CPU, µs |
|---|---|---|---|
| 2 KiB, 8 connections | 121.1, 107.7, 107.1 | 12.4, 12.7, 13.1 | 18.8, 18.4, 19.2 |
| 2 KiB, 1 connection | 99.9, 128.6, 120.0 | 19.8, 16.5, 17.0 | 19.0, 17.6, 18.3 |
| 100 B, 8 connections | 442.7, 487.3, 475.8 | 2.8, 2.5, 2.4 | 5.7, 5.2, 5.3 |
| 1 MiB, 8 connections | 0.185, 0.283, 0.308 | 7,900, 5,310, 5,000 | 7,100, 6,460, 6,200 |
| A fixed rate, 8 connections (p99 27, 24, 24 ms) | 20 | 54.6, 52.3, 52.8 | 39.3, 37.2, 38.1 |
| The same, 1,000 connections (p99 46, 49, 60 ms) | 20 | 111.1, 104.6, 107.9 | 82.6, 77.6, 80.0 |
| `publish --lines`, 100 B | 713, 783, 796 | 2.3, 1.9, 1.9 | 2.5, 2.2, 2.2 |
| Their replay | 786, 842, 819 | 0.63, 0.53, 0.53 | 1.7, 1.6, 1.5 |
| The same, with a filter that matches one | 4,169, 4,473, 5,249 | 0.18, 0.14, 0.10 | 0.05, 0.05, 0.06 |
| `publish --lines`, 2 KiB | 191.6, 207.9, 185.3 | 11.4, 10.7, 12.2 | 6.7, 6.5, 6.5 |
| Their replay | 283.1, 303.9, 316.9 | 3.7, 3.6, 3.6 | 5.6, 4.8, 4.9 |
| The same, with a filter that matches one | 705, 713, 699 | 0.60, 0.60, 0.55 | 0.37, 0.25, 0.24 |
| `publish --lines`, 2 KiB, to 10 subscribers | 54.4, 58.5, 57.7 | 41.8, 42.4, 42.3 | 64.4, 56.5, 55.5 |

**Look-ups have no result.** `lookup_latency fill` did not publish 10 million messages within the 65 s that I allowed it, in any of the three runs.
The [earlier measurement](../decisions/lookups.md#finding-a-number) is the only one.

## What stands in the way

| Missed goal | Cause | Measurement |
|---|---|---|
| `regions-32` in 343 ms | The intervals and the moderation of wake-ups, which save CPU time that the slowest of 64 machines lack | Shortening both gave 345 instead of 402 ms, for [45% more CPU time](../decisions/node-cost.md#the-latency-of-32-nodes) |
| 6 µs in `node_cost` | The kernel and the cryptographic loops alone take about half of the time, and the rest is flat | [The profile](../decisions/node-cost.md#what-stands-in-the-way). Above, peers and engine take 8.8 of 13.0 µs |
| Keeping up on 0.3 cores | That allows 6 µs per message. Here, log, gRPC and subscriber take 4.9 µs before peers and engine take any | The table by thread, and [7.4 µs with pulls](../decisions/catch-up-cost.md) on another machine |
| 1.7 times the throughput; 160,000/s | The cores. 195,000/s on 8 cores allows 41 µs per message, and 160,000/s allows 50. Four nodes take 36 to 40, and the testbed's clients about 19 | The tables above; the clients' share is from the first row of `benchmark_clients.py` |
| 40,000/s on 16 nodes | The cores. That allows 200 µs per message, of which the nodes take 158 to 222, beside 16 subscribers | The tables above |
| Private messages | The envelope's 862 bytes are hashed, synced and sent like any payload. The cryptography alone meets the goal | `envelope_cost` above, and [the clients' profile](../decisions/private-messages.md) |
| An idle receipt in 1 ms plus the syncs | Not profiled. About 1 ms is the lateness of the testbed's timers, and a receipt now waits for [confirmation](../decisions/confirmation.md), which the baseline lacks | None isolates it |

## Figures of earlier commits

The manual had the following until these series replaced it. Figures that name a commit mostly predate confirmations.

### Throughput

8 cores of a 32-core machine, with one disk, run every node, publisher and subscriber.

```sh
cargo build --release
taskset -c 0-7 target/release/rivenhall-testbed run scenarios/NAME.toml --report report.json
```

A cell is the median of three runs of commit `044a6a0`, with their range. They alternated with runs of the
[baseline](baseline.md). **The goals are not met.**

| Scenario | Figure | Result | Baseline | Goal |
|---|---|---|---|---|
| `local-throughput`, 4 nodes | Messages/s | 131,300 (113,400 to 149,200) | 92,500 (62,800 to 102,800) | 160,000 |
| | CPU, µs | 8.9 (8.5 to 9.6) | 14.4 (11.7 to 16.1) | 6 |
| `local-throughput-16` | Messages/s | 34,700 (33,700 to 38,400) | 28,300 (21,300 to 31,700) | 40,000 |
| | CPU, µs | 10.5 (10.3 to 13.4) | 12.8 (11.2 to 15.8) | |
| `sustained-4`, 50,000/s | Completion p99, ms | 76 (21 to 94) | 100 (45 to 134) | |
| | CPU, µs | 17.6 (16.8 to 17.7) | 24.2 (22.3 to 25.6) | |
| `idle-latency` | Receipt p50, ms | 4.2 (4.2 to 4.3) | 4.5 (3.9 to 4.5) | 1 plus the syncs |

Latencies include about 1 ms by which the testbed's timers are late. A node takes at most 341 MiB, or 55 MiB when idle.
The disk syncs a 4 KiB overwrite in 0.12 to 0.18 ms, and appends 1,320 to 2,010 MB/s.

### Faults and limits

One run each on 8 cores of a busy machine at commit `14363b8`, unless the row says otherwise. Rows of the previous release ran on an
8-core machine, built with `experiments/dalek-avx512.patch` and without huge pages.

| Scenario | Result | Memory |
|---|---|---|
| `byzantine`, previous release | p99 in successive 6 s: 475, 310, 304 and 293 ms. With the liars silent: 293 to 299 ms. | 209 MiB |
| `stall` | The paused node is current after 22 s | 400 MiB |
| `quorum-loss` | All 2,000,000 messages complete | 379 MiB |
| `overload`, 5 separate runs | At 300,000/s offered, 98 to 100% of the best rate completes | 466 MiB |
| `retention` | p99 55 ms | 235 MiB |
| `absent-member`, 3 runs | No refusal; the absent node is current after 11 to 13 s | 641 MiB |
| `absent-member-archive`, commit `02eb23b` | No refusal, at most 53 of 64 MiB on disk; current after 32 s | 493 MiB |

### Clients

```sh
taskset -c 0-7 scripts/benchmark_clients.py target/release/rivenhall target/release/rivenhall-testbed
```

The median of three runs of commit `044a6a0` on 4 nodes. CPU is per message, of the serving node and of all clients. A replay misses
the node's batch cache, but may hit the kernel's page cache. `--scale 0.1` shortens the run.

| Case | Messages/s | Node CPU, µs | Client CPU, µs |
|---|---|---|---|
| 2 KiB, 8 connections | 125,500 | 11.1 | 16.2 |
| 2 KiB, 1 connection | 139,600 | 14.3 | 15.0 |
| 100 B, 8 connections | 567,600 | 2.0 | 4.7 |
| 1 MiB, 8 connections | 302 | 4,690 | 5,830 |
| 2 KiB at a fixed rate, 8 connections (p99 21 ms) | 20,000 | 40.2 | 31.6 |
| The same, 1,000 connections (p99 23 ms) | 20,000 | 86.6 | 69.8 |
| `publish --lines`, a million of 100 B | 741,900 | 2.3 | 2.2 |
| `subscribe`, a replay of those | 1,045,000 | 0.7 | 1.3 |
| The same, with a filter that matches one | 4,709,000 | 0.10 | 0.05 |
| `publish --lines`, 2 KiB | 155,500 | 13.3 | 7.2 |
| `subscribe`, a replay of those | 313,400 | 4.5 | 5.3 |
| The same, with a filter that matches one | 771,600 | 0.4 | 0.2 |
| `publish --lines`, 2 KiB, to 10 subscribers | 55,900 (33,800 to 60,200) | 39.7 | 67.4 |

One thread sends about 600 MB/s to subscribers. When it saturates, a node adds up to three more, at most one per two cores.

### Reading

```sh
cargo build --release --workspace --bins --example read_messages
clients/python/benchmarks/reading.py target/release/rivenhall target/release/examples/read_messages --unix
```

A live Rust subscriber at 50,000 messages of 2 KiB a second, as the median of three runs on 4 shared cores. The
[journal](../decisions/whole-batches.md) has the other interfaces and sizes.

| Transport | The node's gRPC threads, µs per message | Subscriber |
|---|---|---|
| TLS, without `--unix` | 1.9 | 2.8 |
| Unix socket | 1.1 | 1.7 to 2.5 |

Among 10 million small messages in memory, `get_message` by number takes 0.7 ms at the median, and `get_certificate` 1.5 ms, on 4 shared cores. The client's example
`lookup_latency` measures that, and the [journal](../decisions/lookups.md#finding-a-number) has the tails and a log of many producers.

### Private messages

```sh
cargo build --release --workspace --bins --examples
target/release/examples/envelope_cost
clients/python/benchmarks/privacy.py target/release/rivenhall target/release/examples/private_messages
```

For 2 KiB and three readers, encrypting takes 1.9 µs and decrypting 1.8 µs. Each session, which lasts up to 10 minutes, takes 0.5 ms at the sender and 0.9 ms
at a reader. A node decrypts nothing, but the envelope adds 862 bytes. The table has the whole CPU per message in µs, public / private, as the median of three
runs on 4 shared cores of a busy machine, without LTO. The [journal](../decisions/private-messages.md) has other sizes.

| Interface | Sender | Reader | Each node |
|---|---|---|---|
| Rust | 4.0 / 8.7 | 4.0 / 7.7 | 10.0 / 13.6 |
| Python | 9.3 / 15.3 | 4.5 / 7.8 | 8.5 / 15.4 |

### Cost per node

`node_cost` runs one real node with a subscriber. Its peers are mocks over TLS, which all publish 2,000-byte messages in 8 regions.
They push along the real paths, relieve a congested node and answer its requests. `--core-percent 30` leaves node and subscriber 30% of one
core, `--backlog-seconds 5` starts them behind, and `--unix-socket` connects them without TLS.
`replica_cost` feeds the same traffic to the protocol alone, which includes everything that is quadratic per round of acks.

```sh
cargo build --release --bin rivenhall --example node_cost --example replica_cost
LOAD="--nodes 1000 --interval-ms 600 --rate 5000"
target/release/examples/node_cost target/release/rivenhall $LOAD --seconds 10
target/release/examples/replica_cost $LOAD --seconds 6 --repetitions 3
```

Each column is three runs at commit `3ef3605`, with IFMA, on a busy machine whose speed varied by half. The whole node of 1,000 had one worker
thread, and ran at `071db5f9` on an idle machine. One run at 256 nodes fell behind there, and is left out.

| Nodes | 16 | 64 | 256 | 1,000 |
|---|---|---|---|---|
| Messages/s; interval, ms | 47,000; 16 | 49,000; 30 | 50,000; 58 | 5,000; 600 |
| Frames received and signatures verified, per second | 1,875 | 4,200 | 8,800 | 3,330 |
| Frames sent per second | 1,300 | 3,700 | 8,200 | 3,800 |
| Received; sent, MB/s | 96; 43 | 103; 78 | 114; 98 | 25; 34 |
| Acks received, MB/s | 0.5 | 1.8 | 9.8 | 12.7 |
| Logged acks; batch metadata; quorums and deliveries, MB/s | 0.4; 1.7; 0.1 | 0.8; 2.1; 0.2 | 2.3; 3.4; 1.0 | 2.1; 2.1; 1.1 |
| Cores of the protocol | 0.06-0.07 | 0.17-0.18 | 0.35-0.39 | 0.23-0.26 |
| Cores of the whole node | 0.51-0.69 | 0.60-0.94 | 1.09-1.42 | 0.52-0.59 |
| Memory of the protocol, MiB | 11 | 25 | 41 | 347 |
| Memory of the whole node, MiB | 246-277 | 236-272 | 304 | 782-800 |

In longer runs, heights take more bytes: up to `2n` more per header.

### Limits of large committees

These are [single runs](large-runs.md) on separate virtual machines in 8 emulated regions. Cells are the p99 in ms at half, 90% and all of the subscribers.

| Scenario | Goal at 90% | Result | Cores of a node; its machine |
|---|---|---|---|
| `scale-256`: 4 cores, 50,000 messages/s, at `0ff26eb3` | 600 | 1,334; 1,416; 16,090 | 1.1; 2.4 |
| `scale-400`: 1 core, 4,000 x 512 B/s, at `c6bae398` | A p50 of 360 | 4,882; 5,129; not drained. The p50 is 1,679. | 0.5; saturated |
| The load of `scale-1000` on 400 nodes of 1 core, at `c6bae398` | 1,500 | Collapses | 0.3; saturated |

- **256 nodes miss their goal.** Eleven machines lost over a core to their hypervisor, and four nodes took up to 1.2 GiB.
- **One core is too little for 400 nodes.** The network and the hypervisor took half to two thirds of it.
- **1,000 nodes have not run on machines.** With their intervals, 256 [simulated](../decisions/long-intervals.md) nodes have a p99 of 1.9 s. The goal of 1.5 s needs intervals of about 430 ms.
- At 1,000 nodes a range's certificate is larger than its shard, so [compaction](../../docs/design/dissemination.md#shards) saves less.
- **64 nodes on 8 cores (`local-64`) miss their goal of 600 ms at 2,000 messages/s.** They saturate the cores: p99 was 2.4 and 3.1 s
  in two runs on that busy machine, and 4.5 and 8.5 s while 21 restarted nodes caught up at 500/s.

64 idle nodes take 0.88% of a core each (`rivenhall dev --nodes 64`, one run of 16 s). The journal has
[the trials and designs](scale.md), a comparison with [aggregated acks](../decisions/ack-aggregation.md), and what would
break at 10,000 nodes.
