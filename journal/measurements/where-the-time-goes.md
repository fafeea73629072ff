# Where the time goes

Run the main job at full size, and add its table here, before choosing what to speed up and after each big change. The testbed's
report prints the tables ([method](../../docs/design/testing.md#where-the-time-goes)).

## The measurement

The tables for 5fc7d67 came from a separate null broadcast, a patch of the node and scripts that joined their outputs by hand. They
are now `rivenhall-testbed null-broadcast`, the node's stage trace and `merge`.

- The testbed has only the null broadcast's `pull` design with a credit of 96 frames, which defines the limit. Its algorithm and
  constants are unchanged. It takes the regions and the rate from the prepared scenario, instead of 8 hosts per region.
  `experiments/null-broadcast-designs.patch` has the original program, with the designs `relay` and `shed`.
- The report computes the floor of the best known safe rule from the run's own senders. `scripts/latency_floor.py` compares other rules,
  and faults. Both give 275 ms for the reference load.
- Threads are grouped by name, so the table follows a change of the threading design. The tunnel is no longer a row of its own, and
  counts among the other processes. The share of time with a commit in progress is not measured.

## At 5fc7d67

`scenarios/reference.toml` on 64 virtual machines of 4 cores in 8 regions, on two sets from which no machine was discarded. Set 1 had
older processors and more steal. Traffic passes through tunnels that use the same cores, and clocks were up to 14 ms apart. The node
also logged sampled confirmations. No run forked or reordered a message. Times are in ms.

### The main job, beside its limit

The **limit** is the propagation floor plus the lag that the machines give any program. The floor is 275 ms with the best known safe
rule, and 434 ms with today's. The lag is that of the *null broadcast*: it moves the same bytes to every machine, syncs them and passes
them to a subscriber, with no TLS, hash, signature or ack. It ran on the same machines within the same half hour.

| p99 at 50,000/s, after the first 70 s | Median subscriber | 90th percentile | Last subscriber | Last, p50 | Last, in the first 70 s |
|---|---|---|---|---|---|
| Set 1: limit, from one null run | 292 | 370 | 3,095 | 612 | |
| Set 1: 5fc7d67, two runs | 992; 1,456 | 5,996; 4,189 | **43,960; 11,100** | 31,030; 7,797 | 27,210; 9,000 |
| Set 1: 7fc9b6a, without confirmations | 1,151 | 3,150 | 12,190 | 7,299 | 17,550 |
| Set 2: limit, the median of ten null runs | 286 | 304 | 1,383 | 338 | |
| Set 2: 5fc7d67 | 781 | 831 | **4,708** | 675 | 3,790 |

**The system is at 2.7 to 16 times the limit.** A goal of 310 ms at the last subscriber is below what these machines allow.

### Phases

Time from the sender's commit until half, 90% and all of the machines had finished a phase. Cells are p50 / p99 over about 1,100 batches.

| Phase | Set 2: half | 90% | Last | Set 1, second run: half | 90% | Last |
|---|---|---|---|---|---|---|
| Stored | 116 / 266 | 173 / 354 | 299 / 3,571 | 135 / 494 | 231 / 1,096 | 6,831 / 10,219 |
| Acked | 134 / 293 | 188 / 368 | 323 / 3,877 | 153 / 505 | 266 / 1,439 | 7,112 / 10,704 |
| Delivered | 258 / 423 | 297 / 452 | 400 / 3,894 | 301 / 662 | 376 / 1,494 | 7,095 / 10,536 |
| Confirmed | 433 / 584 | 483 / 633 | 581 / 3,975 | 504 / 871 | 583 / 1,654 | 7,238 / 10,546 |

**Up to the 90%, a message waits for other nodes:** confirmation alone takes 175 to 210 ms. **The long tail arises before a batch is stored.**

### Machines

| Cores, of 4 | Set 2: median | Set 1, second run: median | Its most loaded machine |
|---|---|---|---|
| Computing in the node: workers; gRPC; log; maintenance | 0.46; 0.15; 0.09; 0.02 | 0.55; 0.18; 0.09; 0.03 | 0.50; 0.18; 0.10; 0.06 |
| Computing in the clients | 0.17 | 0.22 | 0.25 |
| Sending: the tunnel; soft interrupts | 0.37; 0.23 | 0.43; 0.21 | 0.25; 0.12 |
| Kernel threads and other processes, for network and disk | 0.60 | 0.53 | 0.56 |
| Idle while waiting for the disk; otherwise | 0.12; 1.74 | 0.13; 1.36 | 0.10; 0.29 |
| Taken by the hypervisor (steal) | 0.28 | 0.42 | 2.22 |
| Node threads that are runnable but have no core | 0.33 | 0.57 | 1.75 |
| Part of the time with a commit in progress | 35% | 42% | 81% |

### Why the last ones were last

- **A slower machine that could not catch up.** The most loaded one had stopped relaying, and still delivered only 47,000/s. A node
  that lags costs as much per message as a live one. Its disk and its subscriber's thread wait for the same few cores.
- **A stalled disk.** At 10,000/s, one machine's commits took up to 3.5 s for 25 s. Its subscriber was 15 s late, with idle CPU.
- **A cold start.** The first second after a jump from idle had a p99 of 1.5 to 13 s. The cause is not established.
- **Relay churn.** The median node replaced 3 to 12 sources a second, and 8.8 to 12.5 times the payload crossed regions, against 7.

### Combined stress: it collapses

Two mixed workloads ran once each on set 1, with 0.01 to 0.05% packet loss. Neither drained within 60 s.

| Traffic | Result |
|---|---|
| Thousands of named producers, 1,000 connections on the busiest node, spikes | That node fell behind at 50,000/s. Its clients failed over, and its sibling fell behind too: 63,000 failovers, and 2.1 million messages sent again. During a pause at 200/s it delivered only about 25,000/s of its backlog, and it was 77 s behind at the end. The median node took 1.3 cores. |
| A fifth of the nodes lie, and then a region fails | Some honest publishers waited 170 to 250 s. With only a quorum left, the median receipt took 44 s. The region was current 144 to 222 s after a 45 s absence. Bytes across regions were 40 times the payload. |

### Designs for dissemination, without a protocol

The p99, over periods of 100 ms, of each machine's latest frame, in ms above propagation. Each figure is one run of 50 s, or of 100 s
on set 1. Steal differed between runs, so the last column is weak evidence.

| Null broadcast | Half of the machines | 90% | Last (highest steal in cores) |
|---|---|---|---|
| Set 1: fixed relays | 542; 1,760 | 6,781; 3,701 | 10,531 (2.0); 6,149 (1.8) |
| Set 2: fixed relays | 228; 109 | 1,191; 278 | 2,766 (1.7); 430 (1.5) |
| Two pushed copies per region, then pull; credit of 0.5 MB per neighbor | 150; 160; 100 | 211; 219; 122 | 2,132 (2.2); 2,412 (2.2); 356 (1.7) |
| The same with a credit of 3 MB | 111; 161 | 170; 281 | 1,114 (2.2); 1,493 (2.5) |
| A late machine also serves less and ticks less often; 0.5 MB | 210; 215 | 493; 720 | 8,939 (2.0); 4,822 (1.8) |
| The same with 3 MB | 160 | 344 | 585 (2.2) |

- **Pulling isolates a slow machine,** with no judgment of health. That machine still sends 43 to 62 MB/s.
- **The credit must cover the round trip of a late machine.** My first guess, 0.5 MB, was probably its bottleneck.
- **Serving less helped the slow machine in one run,** in which it sent 23 MB/s. It cost the others 60 ms, because its announcements were
  delayed, and 14 frames never arrived. Handing its pushed copies to a neighbor is untried.

### The best peer on set 1

Multimmit with payment receipts (Commonware, 836c32b3c0): one run with 256 KiB blocks, uniform senders, fsync and little tuning. It has
no clients and tolerates 12 faults, not 21. Its times exclude filling a block, on average 410, 160 and 80 ms. Ours are from one ramp.

| p50 / p99 | Its receipt | Ours | Its certificate at the median node | Our median subscriber | Its last node | Our last subscriber |
|---|---|---|---|---|---|---|
| 10,000/s | 434 / 1,212 | 482 / 813 | 490 / 914 | 473 / 668 | 734 / 1,254 | 11,120 / 15,320 (the stalled disk) |
| 25,000/s | 413 / 1,396 | 502 / 859 | 476 / 1,295 | 487 / 714 | 865 / 1,720 | 1,005 / 5,651 |
| 50,000/s | 60% missing | 628 / 2,302 | 3,210 / 28,131 | 641 / 2,090 | 5,126 / 28,701 | 6,299 / 11,680 |

Its authors report a receipt p99 of 303 to 320 ms on 50 machines of 48 cores, without fsync.

## With early showing, takeovers and overlapping commits, on one machine

Commit f76ef0c against 5fc7d67, in three alternating runs on 32 cores that ran nothing else. All nodes share one disk. The hypervisor
withheld 5, 0 and 106 CPU seconds from the runs of 5fc7d67, and 1, 537 and 92 from the others. No run had a violation.

| Scenario | Figure | 5fc7d67 | f76ef0c | Goal |
|---|---|---|---|---|
| `slow-sync`, 1,000/s, 8 cores | Completion p50, ms | 283, 270, 286 | 99.8, 98.1, 99.8 | 100 |
| | Completion p99, ms | 316, 301, 348 | 155, 146, 281 | |
| | CPU per message and node, us | 67, 49, 59 | 116, 97, 111 | |
| `filtered-subscriptions`, 8 cores | Completion p99, ms | 6,339; 6,256; 6,539 | 46, 446, 119 | 100 |
| `local-throughput`, 8 cores | Messages/s | 134,600; 151,900; 87,100 | 114,400; 82,000; 86,300 | 1.7 times |
| `idle-latency`, 8 cores | Completion p50, ms | 6.7, 5.5, 7.0 | 6.2, 11.6, 6.7 | |
| `regions-32` | Completion p50, ms | 495, 477, 734 | **604, 758, 825** | |
| | Completion p99, ms | 926, 625, 1,159 | **1,337; 1,141; 1,452** | 343 |

**On that disk `regions-32` is worse than before,** also in the first pair, which had no steal. 10 to 13 cores were idle while they waited for
the disk. Tail copies add up to three times the syncs once a sync takes 2 ms, which would feed itself on a disk that 32 nodes saturate. I did not
test that by switching them off. `local-throughput` is 15% lower in the first pair, which is inside the spread.

A second machine, with 4 cores waiting for its disk, gave the opposite result in two alternating runs:

| `regions-32`, completion p50 / p99, ms | 5fc7d67 | f76ef0c |
|---|---|---|
| One shared disk | 505 / 657; 471 / 548 | 361 / 538; 351 / 495 |
| tmpfs, not alternated | | 376 / 556; 350 / 399 |

The last run, in which the hypervisor took 5.4 of the 32 cores:

| Ms | Half | 90% | Last |
|---|---|---|---|
| Subscribers' p99; the floor is 275 | 367 | 391 | 393 |
| Stored: p50 / p99 of 53 batches | 93 / 137 | 145 / 195 | 159 / 212 |
| Acked | 104 / 149 | 154 / 211 | 171 / 219 |
| Delivered | 222 / 273 | 265 / 313 | 278 / 318 |
| Confirmed, which subscribers no longer wait for | 296 / 351 | 326 / 389 | 335 / 404 |

The nodes computed on 9.3 cores, of which the log took 0.9, and the testbed on 2.5. So messages mostly waited for propagation and for
the intervals. The table for 64 machines is still that of 5fc7d67.
