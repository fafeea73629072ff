# WAN emulation

## Problem

The protocol's behaviour depends on distance: acks overtake batches, repairs race with originals, and timeouts meet real round
trips. On loopback none of that happens. The testbed must put 64 production processes into 8 regions on one machine, with
jitter, loss and silent partitions, without root and without test code in the node.

## Options

Only the last was built; the others were ruled out by those requirements.

| Option | For | Against |
|---|---|---|
| netem and network namespaces | Real TCP, including congestion control | Needs privileges and a kernel module that containers and CI often lack |
| A TUN device with a user-space packet queue | Real TCP without netem | Needs privileges; work per packet instead of per chunk |
| A delay option in the node's transport | No extra socket hop | Test code in the production binary |
| **A TCP proxy per node pair, in the testbed process** | Unprivileged; unmodified binaries | Doubles the socket work; cannot drop a packet |

The committee digest excludes addresses (B6), so each node can have its own copy of the committee file with proxy addresses.

Decisions within the proxy:

- **Loss is a stall.** Dropping bytes would break TLS, and closing the connection would test reconnection instead. An
  application sees TCP loss as a late chunk with everything else waiting behind it, so the proxy produces exactly that.
- **A partition holds data and closes.** Closing the sockets would tell the nodes at once and leave their heartbeat timeouts
  untested.
- **One task per connection and one read buffer per thread.** A 64 KiB buffer per direction would take 252 MiB for 2,016 idle
  pairs.
- **Bandwidth is per node.** The limit that matters for direct sending is the busiest sender's egress, not one link.

## Measurements

Release builds on one 8-core virtual machine that other builds and tests were using. Tails are therefore noisy.

**Accuracy.** 8 nodes, one in each region of `data/regions.toml`, 200 messages/s from uniform senders for 6 s; one run each. The
propagation-only completion time is 197 to 259 ms by sender region, with a median of 238 ms.

| | Completion p50 | p99 |
|---|---|---|
| No loss | 247 ms | 271 ms |
| 0.1% loss, 1,500-byte packets | 249 ms | 417 ms |

So two proxy hops, the fsyncs and the clients together add about 10 ms, and loss affects only the tail.

**Cost.** The proxy alone in its own runtime, with 2,016 connections and a 100 ms round trip. Both ends of each connection send
a timestamped 2 KiB frame at a fixed interval for 4 s. Two runs each; the extra delay includes the endpoints' own.

| Frames/s (interval) | Threads | Cores | CPU per frame | Extra delay p50 | p99 |
|---|---|---|---|---|---|
| 20,160 (200 ms) | 8 | 0.72, 0.86 | 36, 43 us | 3.1, 1.6 ms | 15, 3 ms |
| 20,160 (200 ms) | 2 | 0.66, 0.70 | 33, 35 us | 2.5, 1.7 ms | 17, 5 ms |
| 80,640 (50 ms) | 8 | 2.36, 1.79 | 29, 22 us | 4.6, 19 ms | 109, 185 ms |
| 80,640 (50 ms) | 2 | 1.96, 1.94 | 24, 24 us | 32, 35 ms | 114, 131 ms |

Two threads save 10 to 20% at the low rate and saturate at the high one, so the proxies stay on the testbed's one runtime.
In whole 64-node runs the testbed process, with all 164 clients, used 9 to 11% of the CPU time (22 of 244 s, 16 of 138 s, 40 of
381 s). A free proxy would gain at most that, so it was not optimized further.

## What failed

The first 64-node run completed 87 of 20,000 messages. The nodes had 2.2 cores between them, and the report could not say
whether the nodes or the proxies were late. With batch and ack intervals fixed at 300 ms and 3.8 cores, the same proxies carried all 20,000
with no violation, at a p50 of 12 s. The report now includes the lag of the testbed's own timers. Its mean was about 1 ms in the accuracy runs,
3 ms for `smoke.toml` on 2 cores, and 68 ms for `local-throughput-16.toml`, whose latencies therefore say little about the product.

Congestion control is missing from the model, so it cannot compare BBR with CUBIC, or TCP with datagrams and parity. Those
need real packet loss.

## Scheduling priority

In `local-64.toml` the testbed's timers ran 90 to 200 ms late: its few threads competed on equal terms with over 300 of the
nodes. The backlog sat in the proxies, where the nodes' pacing could not see it. Nodes now run at nice 19. Three alternating
runs, pinned to 8 cores of an idle 32-core machine, which became faster from run to run:

| | Equal priority | Nodes at nice 19 |
|---|---|---|
| Mean timer lag | 122, 96, 45 ms | 1.6, 1.6, 1.4 ms |
| Completion p50 | 4,574, 4,296, 1,071 ms | 898, 868, 763 ms |
| `local-throughput.toml`, messages/s | 68,000, 85,000, 101,500 | 85,600, 91,000, 102,700 |

This corrects the emulation and is no gain of the product. The throughput difference is inside the noise. On the development
machine, three runs of 4 nodes at 60,000/s had a p99 of 209 to 514 ms before the change and 907 to 2,953 ms after it. Those runs
did not alternate, and that rate is near the disk's limit, so the cause is unknown; the reported rate is the lower one.

## 128 nodes within 20,000 open files

A listener and a UDP socket per ordered pair needed `3n(n-1)` files: 48,768 at 128 nodes. Now each target has one port on all loopback addresses.
The dialed address identifies a connection's dialer, and the source port a datagram's sender, which leaves `n(n+1)`: 16,512. One listener per dialer, with
the target taken from TLS's server name, would not work for datagrams.

One run of `local-128.toml` passed, with all 3,200 messages complete, at most 89 MiB per node, and 1.8 GiB for the testbed. Other processes took
26 of the 32 cores, so its p99 of 42 s says nothing about the product.
