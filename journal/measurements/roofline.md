# Roofline

Limits for the reference load: 64 nodes, 8 regions (`data/regions.toml`), 50,000 x 2 KB messages/s. Hardware figures are
medians over 64 virtual machines of 4 cores (AMD EPYC) with tunnelled networking and a 60,000-byte MTU. Machines differed
by up to a factor of 2. Measure again before you rely on one. [Where the time goes](where-the-time-goes.md) sets the system beside these limits.

## Latency

`scripts/latency_floor.py --reports 23` gives the propagation floor of completion p99: 434 ms at 5fc7d67, 368 ms with confirmation in causal
order, and **275 ms** with `f+2` reports. São Paulo, Sydney and Frankfurt have the least slack.

`rivenhall-testbed null-broadcast` measures the lag that a set of machines adds to any program. The limit at a rank of subscriber is 275 ms plus
the p99, over periods of 100 ms, of `median_excess_ms` at that rank of machine. That lag varied from 0.3 to 2.3 s at the
last machine of one set, so take the median of five runs of the unmodified `pull` design, interleaved with the system's.

**Steal** is mostly the host's delay in waking a halted virtual core. The median machine loses 0.2 to 0.5 cores, and at any time a few
lose 1.5 to 2.5, for seconds or minutes. Which ones changes, so selecting machines does not help. Plan for 2 usable cores, of which the
kernel and tunnel take one, and for wake-ups that take milliseconds. The data disk is a loop device, so a buffered write is copied twice.

## Network

| | Busiest node's egress (Zipf senders) | Bytes across regions |
|---|---|---|
| Direct sending (model) | 1,381 MB/s | 5,982 MB/s |
| Regional relays (model) | 176 MB/s | 750-790 MB/s |
| Lower bound | 101 MB/s | 717 MB/s (7 x payload) |

Measured with a plain TCP full mesh, no TLS; CPU is the whole machine's, tunnels included:

| Each node sends and receives | Cores |
|---|---|
| 103 MB/s in 3,150 frames/s | 1.61 |
| 103 MB/s in 6,300 frames/s | 1.91 |
| 6 MB/s in 6,300 frames/s | 1.74 |

**The frame count costs more than the bytes.** Unpaced, the mesh carried 301 MB/s per node (186 to 706), and 212 MB/s (158
to 262) at 150 ms round trip with 0.1% loss. So these machines top out near 100,000 messages/s, the slowest near 77,000.
They use BBR; loss-based congestion control is far slower on lossy long links, so select BBR per socket and report when it is
unavailable. Their 4 MiB send-buffer limit caps one connection near 13 MB/s at 328 ms, and idle connections restart slowly.

## Disk

Write and fdatasync of 256 KiB:

| Method | MB/s | Median latency | Cores per 100 MB/s |
|---|---|---|---|
| Buffered append | 80 (33 to 183) | 3.2 ms | 0.82 |
| Buffered overwrite of a recycled segment | 469 | 0.5 ms | 0.10 |
| Direct overwrite of a recycled segment | 530 | 0.46 ms | 0.07 |

**A growing file does not keep up with peak traffic at this write size** (with 2 MiB writes it reached 208 MB/s). Recycled
segments do; their stale records must never be read as current. An 8 GiB data disk holds 80 s of peak traffic.

## CPU

| Operation | Time | Per message and node |
|---|---|---|
| BLAKE3 of 2 KB; of 128 KB | 2.08 us; 20.7 us | 2.1 us one by one; 0.3 us per whole batch |
| AES-GCM of 16 KB | 1.5 us | 0.6 us (receive, relay, subscriber) |
| CRC32C of 16 KB | 0.45 us | 0.06 us |
| Ed25519 verification: single; in a batch of 43 | 45 us; 20 us | 5 to 11 us at 10 ms intervals, headers and acks |
| Log write | | 2 us |
| Ed25519 signing | 25 us | negligible |
| BLS signing; aggregate verification | 192 us; 1,475 us | 189 us with one certificate per batch: rejected |
| Reed-Solomon 22+42 of 132 KiB: encode; decode | 69 us; 700 us | 1 us, only while compacting |

A program that does only the necessary work per byte takes **3.8 to 4.6 us** per message, and the node of 5fc7d67 takes 10.4.

## Peers

Mysticeti (asonnino/mysticeti ff467f44, blocks limited to 5,000 transactions), Autobahn (autobahn-artifact 6d77e030) and
Narwhal (727530cc), with 2 KB messages and uniform senders. They give total order, which we do not need. None uses TLS, syncs
before it acks or serves a subscriber. The first touch of a memory page was 8 times slower than later ones on the 8-core
machine, so Mysticeti ran with pre-faulted memory and its log evicted from the page cache. Reuse buffers.

On the 64 machines and 8 regions: one 20 s window per row, little tuning, medians over nodes. Latency ends at one node's
commit, not the last node's. Mysticeti's p99 is a histogram bucket. Cores include the tunnels.

| System | Offered per second | Mean | p99 | Cores |
|---|---|---|---|---|
| Mysticeti | 5,120 | 0.65 s | 1.4-1.7 s | 0.9 |
| Mysticeti | 25,600 | 0.82 s | 1.7-2.0 s | 1.6 |
| **Mysticeti, after 45 s of load** | **49,920** | **0.92 s** | **1.4-1.7 s** | **2.0** |
| Mysticeti, after 12 s of load; the same with a 400 ms leader timeout | 49,920 | 2.9 s; 4.7 s | over 8 s | 2.0; 2.2 |
| Mysticeti, after 12 s of load, 400 ms leader timeout | 79,360 | not sustained | | |
| Autobahn, 200 ms batches | 5,120 | 1.4 s | 2.0 s | 1.1 |
| Autobahn, 100 ms batches | 25,600 | 1.4 s | 2.0 s | 2.0 |
| **Autobahn, 100 ms batches (two runs)** | **49,920** | **1.5 s** | **2.1 s** | **3.0** |
| Autobahn, the paper's parameters | 49,920 | 4.2 s | 7.7 s | 3.1 |
| Autobahn, 100 ms batches | 79,360 | not sustained (56,400/s) | | |

On one 8-core machine over loopback: the highest sustained rate, and node CPU per message and node.

| System | 4 nodes | 16 nodes |
|---|---|---|
| Mysticeti (median of three) | 80,000/s, 11.7 us | 19,900/s, 16 to 23 us by leader timeout |
| Autobahn (median of three; best single run) | 60,000/s, 30 us; 24 us | 12,100/s, 40 us; 19,500/s, 25 us |
| Narwhal (median of three) | 56,000/s of 60,000 offered, 28 us | 11,800/s, 30 us |

The largest committee that we found in a published run is Bluestreak's (iotaledger/starfish): 400 nodes of 4 cores in 10 emulated
regions, with a p50 of 720 ms at 4,000 x 512 B messages/s.
