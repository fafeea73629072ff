# Runs on 64 machines

## Problem

The target is a completion p99 of 310 ms at 50,000 messages/s on 64 machines of 4 cores. With relays the
simulator, which has no CPU or bandwidth limit, gave 286 ms. Real machines do not sustain that rate.

## First runs

One run per row, 35 to 75 s long. All but the last seconds precede the log's wrap, so spare segments were
still being filled with zeros. A cell is the completion p99 in ms at that rate.

| Nodes | Settings | 10,000/s | 20,000 to 25,000/s | 40,000/s | 50,000/s | Bytes across regions |
|---|---|---|---|---|---|---|
| 16 | BBR | | 393 | | | 9.7 x |
| 16 | CUBIC | | 856 | | | 8.9 x |
| 64 | CUBIC, direct I/O | 301 to 314 per second | | | Over 20,000 | 42 x of what completed |
| 64 | The same, 20 ms intervals, a ramp | 324 to 328 per second | 355 | 474 | Over 11,000 | 18 x |
| 64 | [Congestion rules](regional-relays.md); BBR, buffered | 367 | 569 | | 26,990 | 19 x |
| 64 | Congestion rules; CUBIC, direct I/O | 322 | 385 | | 28,270 | 18 x |

The third and fourth runs were stopped before they had drained, so they are not checked runs.

## What they show

- **The fixed cost is the largest.** At 10,000/s a node already takes 1.2 cores and its machine 2.1, for
  9,300 signatures a second and their frames. Doubling the intervals saved about 0.2 cores. Latency starts
  to rise at 2.5 cores a machine, and machines level off at 3.0 to 3.3.
- **The profile is flat.** One machine at 50,000/s: the node's own code 21%, system calls of node and
  clients 16%, the tunnel 15%, kernel workers 9%, the clients' code 5%, idle 21%. The top function,
  `memmove`, has 3%.
- **Overload feeds itself.** A slow machine looks like a bad relay, and fetches, new sources and replays
  then add duplicates. Nodes of a lagging region took 5 to 7 times the cross-region bytes of the others.
  The congestion rules cut that to under 3 times and memory from 997 to 665 MiB, but not the collapse.
- **A wrong guess:** BBR's pacing was suspected of a 57 MB/s ceiling per chain between 4 machines.
  `stall.toml` at 50,000/s then kept up on one set of machines with BBR, fell behind on another with BBR,
  and fell behind on two with CUBIC. The machines differ more than the algorithms; their disks are the
  next suspect.
- CUBIC and direct I/O together beat the defaults in one pair of runs, and CUBIC alone lost at 16 nodes.
  That does not separate them, so the defaults are unchanged.

## Against the baseline

`local-throughput.toml` on 8 cores, three alternating runs of default builds, 56f7b0e against 54e43ca:
11.72 (11.61 to 11.75) against 10.55 (9.91 to 10.87) µs per message and node, and 108,300 against 124,200
messages/s. The later commit also does retention.

## Second series

After [key tables](signature-verification.md), [20 ms intervals](pacing.md), [overload handling](overload.md) and the
[BBR restart](congestion-control.md), a node takes 0.66 cores at 10,000/s instead of 1.26, and 1.1 at 50,000/s. The
machines were now the best 8 of 10 per region, so the two series do not isolate the code's gain. Each run starts at
50,000/s and measures 120 s. `docs/performance.md` has the stepped run and the faults.

| Log | Completion p99, ms | Memory, MiB | Remark |
|---|---|---|---|
| Buffered, c5573c1 | 3,210 | 798 | 7,446 ms while the log grew |
| Buffered | 19,750 | 1,078 | 26,690 ms while the log grew |
| Direct | 38,250 | 386 | A subscriber fell behind while its machine was profiled. Not drained, so not checked. |
| Direct | 19,450 | | |
| Direct, 512 MiB batch cache | 33,250 | 1,179 | |

`scripts/stage_latency.py` splits the time up to the last node's delivery, from logs written with
`RUST_LOG=info,stage=trace`. It excludes the subscriber. Cells are p50 / p99 in ms, for the first and third run.

| Stage | Buffered | Direct |
|---|---|---|
| Propagation | 236 / 266 | |
| Sender's commit | 1.8 / 9.5 | |
| Relaying the batch | 20 / 99 | |
| Waiting for the ack interval | 7 / 21 | |
| The ack's commit | 1.7 / 8.7 | |
| Relaying acks, and delivery | 55 / 2,684 | 36 / 107 |
| The delivery's commit | 3 / 33 | |
| Total | 320 / 2,911 | 306 / 360 |

**The bottleneck is the spare CPU of the slowest machine.** Of 4 cores, the tunnel takes about 1.2, the node 1.1 and the
clients 0.24. A node or subscriber that falls behind must read from disk or fetch, which costs more than keeping up.

| Also tried | Result |
|---|---|
| Sending directly, without relays | p99 310 ms at 10,000/s and 634 ms at 25,000/s; 71.5 times the payload crosses regions |
| Plain TCP between all machines (`experiments/tcp_mesh.py`), on another set | Median 261 MB/s a machine; the two slowest 97 and 197 |
| One runtime thread | 0.16 cores less |

Mistakes that cost runs:

- Disk budgets of 1.4 to 2 GiB throttled the senders, and deletion read whole batches when the log wrapped. The latter is fixed.
- An incremental build without link-time optimization overstated the CPU cost.
- The failure scenario has no named consumers, so nothing held back retention for the subscribers of returning nodes.
  Two of them got the error for deleted history, and the run failed its check.

## Untried

Read-ahead for lagging subscribers with direct I/O; machines with 8 cores.
