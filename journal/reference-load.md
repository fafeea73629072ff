# First runs on 64 machines

## Problem

The target is a completion p99 of 310 ms at 50,000 messages/s on 64 machines of 4 cores. With relays the
simulator, which has no CPU or bandwidth limit, gave 286 ms. Real machines do not sustain that rate.

## Runs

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

## Untried

Longer batch intervals on quiet chains; verifying only the acks that a quorum uses; fetching single lanes;
spares that are not written twice; fewer runtime threads.
