# No slow start after an idle period

## Problem

The first second after a jump from idle had a p99 of [1.5 to 13 s](../measurements/where-the-time-goes.md). A study with bare sockets on Linux 7.3, and of
the source of 6.12, found these causes and mismatches:

1. An idle connection's window stays near 18 packets. BBR is exempt from slow start after idle, so a window that has grown stays.
2. [Restarting BBR](congestion-control.md) during a loss recovery loses the window, because `bbr_init` zeroes `prior_cwnd`: 2,142 packets became 790.
3. A restart on a saturated link with a shallow buffer raised retransmissions from 3% to 12-16%.
4. The send buffer grows only to `tcp_wmem`, 4 MiB, which limits a link of 328 ms to under 14 MB/s.
5. Clients lacked the call that opens the receive window, without which large packets stalled for up to 30 s.
6. Datagrams were unpaced, at up to 16 MiB/s per peer, and an idle path had no answered probe.
7. The simulator started with 128 KiB instead of 10 packets.

That study rejected CUBIC, with backlogs of 24 s at 0.1% loss, and QUIC, which took twice the CPU and also stalls on loss.

## Decision

- A connection that carries batches sends padding until its window reaches 4 MiB, or `max_remote_rate` times its round trip.
- It pads only within two thirds of the window, so live frames find space. The study sent 4 MiB on every remote connection, which would be
  3.5 GiB per node at 1,000 nodes.
- BBR restarts every 4 s, waits for a recovery, and is left alone on a full path.
- The send buffer is 8 MiB where `wmem_max` allows it.
- `network.max_remote_rate` paces each remote connection, and all datagrams together.

## Results

`experiments/cold-start/emulate_links.py`: four real nodes in network namespaces, with a round trip of 328 ms, so the floor is 492 ms. One build
had a switch for each change. Both sides ran at the same time, on a machine with a load average of 40 to 110, which adds 100 to 300 ms under load.
Each figure is one run, in ms.

Completion p99 in the 2 s after a jump from 20 to 3,200 messages/s (`jump.toml`), which is 1.6 MB/s per link:

| Packet bytes; loss | Without padding and the new restart | With them | With them, in the next 10 s |
|---|---|---|---|
| 1,500; none | 1,701; 1,736; 1,784 | **831; 868; 753** | 855; 1,006; 724 |
| 1,500; 0.1% | 2,295; 2,105; 2,326 | **721; 771; 797** | 710; 786; 812 |
| 1,500; 1% | 820; 1,393 | 753; 1,324 | 857; 1,247 |
| 60,000; none | 732 | 736 | 676 |

The jump now costs nothing over the steady load. At 1% loss both sides had parity, which had started at the idle rate. With large packets, ten
packets are already enough.

**Padding has a price.** It took 6.5 MB per link, and 12 MB at 0.1% loss. It also loses packets that live frames then wait for: in the first
6 s, the p99 rose from 510-700 to 920-1,040 at 0.1% loss, and from 780-910 to 1,150-1,280 at 1%. At 1% the window reached only 0.3 to 4.3 MB.

| `hot-sender.toml`, 14 MB/s per link, 60,000-byte packets | p50 | p99 |
|---|---|---|
| Automatic send buffer | 4,967; 5,051 | 8,327; 8,418 |
| **8 MiB** | 553; 553 | 663; 649 |
| At 80 ms, with `max_remote_rate` of 16 MiB, as the study proposed | 180 | 282 |
| At 80 ms, **64 MiB** | 167 | 249 |

A low cap delays every large batch, and would limit the busiest node of the reference load, which sends 21 MB/s. So the default is 64 MiB.

## Not fixed: a saturated link with a shallow buffer

`saturation.toml` uses 80% and then 110% of 50 Mbit/s, at 200 ms with a buffer of 20 ms. The guess was that skipping restarts would restore
3% of retransmissions, as it did for one bare socket. With three connections and the protocol's own repair traffic it does not:

| Variant | p50 at 80% | Retransmissions |
|---|---|---|
| Before | 4,812; 13,340 | 184,000; 349,000 |
| Restarts skipped only with unsent bytes at every poll | 10,710 | 207,000 |
| Also skipped above 6% loss, as chosen | 6,214 | 276,000 |
| The same without padding | Not drained within 100 s | |
| **As chosen, with `max_remote_rate = "2MB"`** | 660 | 669 |

Only the cap helps, and its p99 was still 10 s. The runs differ too much to rank the other variants.

## Not measured

The pacing of datagrams and the client's receive window have no run of their own. Datagrams have a rate limit and a circuit breaker, and still
no congestion control. The rest of the 13 s needs separate machines: TCP explained at most 1.6 s here.
