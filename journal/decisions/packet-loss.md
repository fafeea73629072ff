# Packet loss between regions

## Problem

A lost packet stalls its TCP connection for a round trip. By estimate, at the reference load and 0.1% loss a connection across
regions is stalled 4% of the time with 60,000-byte packets, and 20% with 1,500-byte ones. A message needs dozens of those connections.

## Options

1. **TCP with prompt repair**, as it was. Leases started and relays were replaced for every stall. At 24 simulated nodes and 1% that
   gave 391 ms, but 16 copies across regions and half as many writes again.
2. **The same, aware of loss:** sources get 400 ms more, so only fetches react. This is `protocol.disable_parity`.
3. **Detours:** option 2, and a second copy of distant feeds through a third region. This was the default until option 5 was built.
4. **Parity over a region's connections** was not built. With 4.5% stalled, two of nine connections are stalled 6% of the time, and there
   are 56 directed pairs of regions. At 1% loss it would need as much parity as data, and a relay would have to gather shards first.
5. **Datagrams with parity** were built [later](#datagrams-with-parity), and are the default. They alone would avoid the stall, but need their own congestion control, packet sizing and
   firewall rules, and acks without the tip dictionary. They were the next step for 1% loss with small packets.

## Simulated results

`relay_latency --nodes 22 --seconds 12`, one seed, the last 6 s. Each cell has the p99 in ms, the copies of a batch across
regions, and the writes per node and second. Only one sender's batches are striped. These runs precede the saturation rule below.

| Case | Option 2 | Detours |
|---|---|---|
| No loss | | 278, 7.0, 1,052 |
| 0.1% | 330, 7.6, 1,068 | 284, 12.2, 1,327 |
| 1% | 495, 8.1, 1,074 | 343, 15.0, 1,455 |
| 0.1% and 7 silent nodes | 584, 6.3, 644 | 541, 10.2, 805 |
| 0.1%, 1,500-byte packets | 417, 8.2, 1,066 | 288, 15.2, 1,471 |
| 1%, 1,500-byte packets | 583, 7.8, 1,083 | 571, 10.6, 1,271 |

## Real machines

16 machines of 4 cores in Oregon, Singapore, Sydney and São Paulo, 25,000 messages/s, 60,000-byte packets, one checked run of
25 s each, also before the saturation rule. Each cell has the p99 in ms, the copies across regions (at least 3), and a node's cores.

| Loss | Option 2 | Detours |
|---|---|---|
| None | 374, 3.2, 0.94 | 497, 3.2, 0.93 |
| 0.1% | 531, 3.3, 1.03 | 444, 4.4, 1.03 |
| 1% | 681, 4.0, 1.02 | 920, 5.9, 1.03 |

Without loss, the median second had a p99 of 371 to 373 ms in both runs. The 497 comes from four slow seconds whose cause is unknown.

At 1%, detours began at 565 ms and grew worse. Both of São Paulo's detours go through Oregon, which triples the load of those connections, and a
stall also holds the send buffer. With that in the model, 12 simulated nodes at 34 MB/s and 1% show the same. One seed, the last 5 s of 10:

| Design | p99 |
|---|---|
| Option 2 | 571 ms |
| Detours for all lanes | 1,080 ms |
| ... ending one when its connection stays delayed for a second | 1,002 ms |
| The *saturation rule*: stripes take a detour only up to 1 MiB per round trip and connection | 499 ms |

The rule has not run on real machines.

## Wrong guesses

- Detours were first added on top of option 1, and gained little: 326 against 329 ms at 0.1%. Leases were already an expensive form of them.
- In those runs the detour could also be a peer in the node's own region, whose acks are the freshest and whose copy comes from the node itself.
- A second copy was assumed to cost only bytes. It shares a connection with feeds that have no other path. Reacting to the queue came too late.

## Datagrams with parity

On 64 machines at 50,000 messages/s, detours gave a p99 of 420 ms at 0.1% loss, where the target is 350, and 577 ms at 1%. The run
sent 11.9 times the payload across regions, against 8 without loss.

The protocol already fetches any message that the transport drops. So datagrams need no retransmission, order or connection of their
own, and only live batches and acks take them.

| Question | Chosen | Rejected by reasoning |
|---|---|---|
| Transport | UDP on the peer port, with keys exported from the TLS connection and its segment size | QUIC datagrams: a second handshake, acknowledgments, and a congestion control that reacts to the loss |
| Code | Reed-Solomon over one write, with the least parity that loses 2 blocks in 100,000 | One XOR fragment: at 1% it loses 44% of blocks of 150 packets. Parity across writes: fewer bytes, but a repair waits for later writes |
| When | From the fourth recent loss on any link to another region, by `TCP_INFO` and the peers' reports | Always: it would change every result without loss. Per link: at 0.1% a link loses a packet in 10 s, and each would stall once |
| Congestion | A circuit breaker: TCP above 6% loss, after 3 s without a report, and beyond 16 MiB/s | A window, which needs many reports per round trip |
| Firewalls | A path needs an answered probe of the full size | |

### Simulated

`relay_latency --nodes 16 --seconds 12 --zipf --hot-payload-bytes 50000`, the last 6 s, seeds 1 to 3. Commit c607ef7 has all three designs.
Each cell has the three p99s in ms, and then the bytes and packets across regions of seed 1, relative to 4,245 kB and 385 packets per node and
second without loss. There the p99s were 296, 300 and 300. TCP's acknowledgments and retransmissions are not counted, which
favors TCP. The model gives senders the true loss from the start.

| Loss, packet bytes | TCP (option 2) | Detours | Parity |
|---|---|---|---|
| 0.1%, 60,000 | 346, 358, 325; 1.00, 1.0 | 320, 321, 332; 1.28, 1.3 | **297, 298, 300**; 1.77, 2.6 |
| 1%, 60,000 | 502, 488, 494; 1.05, 1.0 | 334, 325, 340; 1.69, 1.6 | **297, 295, 299**; 2.35, 3.5 |
| 0.1%, 1,500 | 504, 502, 517; 1.07, 8.3 | 351, 356, 355; 1.71, 13.3 | **298, 298, 300**; 1.36, 10.5 |
| 1%, 1,500 | 685, 742, 659; 1.11, 8.7 | 632, 616, 638; 1.52, 11.8 | **299, 300, 299**; 1.53, 11.8 |

With 7 of 22 nodes silent and 0.1% loss, seed 1 gave 589, 480 and 374 ms, and 375 without loss. Parity gave 370 and 377 with seeds 2 and 3.

Parity hides the loss in every case. With large packets it costs more bytes than detours, because a write has only one to five fragments.
With the 1,500-byte packets of real links it costs about as much or less. `experiments/loss-detours.patch` restores the detours.

### Real processes

`scenarios/packet-loss.toml`: 16 nodes at 2,500 messages/s on 8 cores of a busy machine, with their data in memory, one checked run per row.

| Case | p99 | Cores per node | Payloads across regions |
|---|---|---|---|
| No loss, TCP | 337 ms | 0.28 | 8.2 |
| No loss, parity forced on 15 nodes | 319 ms | 0.29 | 14.3 |
| 1%, parity on 15 nodes | 421 ms | 0.30 | 18.3 |
| 1%, parity on all | 345 ms | | 20.3 |

In the two middle rows, the port reservation's lock held node 0's UDP port. So one busy node behind a firewall sets the p99.
In a network namespace that dropped 0.5% of its 1,500-byte packets, nodes started parity from the kernel's counters alone.

### 64 machines

`scenarios/reference-loss.toml` with the design so far, one checked run, with loss inside the regions too. Detours ran on other machines.

| Loss | Completion p99: parity | Detours | Median subscriber's p99: parity | Detours | Cores of node and machine, with parity |
|---|---|---|---|---|---|
| None, in the first 30 s | 1,538 | 1,382 | 407 | 401 | 0.83, 1.97 |
| 0.1% | 455 | 420 | 317 | 319 | 0.77, 1.88 |
| 1% | 1,253; 550 in the median second | 577 | 344 | 417 | 0.78, 1.93 |

So both targets were missed. Three or four machines lost 1.2 to 2 cores to the hypervisor throughout, and had the slowest subscribers at 0.1%.
The 1,253 ms come from the last seconds, in which São Paulo's nodes lagged together; the cause is not established. The run sent 11.0 times the payload across regions,
and none of the 11 machines that were examined had a full socket buffer. It led to three changes, which the tables above precede:

- **A lost block was assumed to delay only its own messages.** It delays all that depend on them. By estimate, 64 nodes lost a block every 10 s, which affects 4% of
  the time. The 16 simulated nodes send a quarter of the blocks, and hid that. The target is now 3 blocks in 10 million, or about one more fragment for each.
- **The last node started parity 32 s after the first.** Probes now say whether their sender measures loss, and a node with three such peers starts too.
- **The 400 ms of option 2 also followed from stalls of connections without a feed,** which stay on TCP. Those no longer count.

With those changes, the four simulated cases have p99s of 297 to 301 ms over three seeds, and 298 to 300 without loss. Their bytes rise to 2.34, 2.90, 1.41 and 1.63
times those without loss.

**Subtracting the retransmissions that the peer reports as duplicates was assumed to leave only losses.** Without injected loss, parity started on 14 and 27 of 64 nodes in
two runs with overloaded machines, and on all of 1,000 in a third. Now a second's retransmissions do not count if it or the next has a timeout, a duplicate or 25 ms of
queueing. And parity needs four separate seconds with a loss instead of four packets. In a network namespace that dropped 0.1% or 1% of all packets, all 16 nodes
then started it. On 2 cores without loss, none did, despite 5,157 retransmissions. These three runs had no violation, and missed the scenario's latency limits.

Not measured: bursts of loss, which a block's parity does not cover, and the cost of one system call per 1,500-byte datagram, which
`UDP_SEGMENT` would lower.

## Regions that are cut off from each other

Leases find a third region one feed at a time, each after a fetch and often over a cold connection. A detour now replaces the source of all
of a silent region's feeds. The table has the p99 of each second from the cut on, between Virginia and São Paulo. One seed, 24 nodes unless stated.

| Design | p99 by second |
|---|---|
| Leases that start with a fetch, at two thirds of the next row's load | 1,051, 1,922, 1,330, 877, 332, 309 |
| Leases that start on arrival | 810, 799, 534, 589, 456, 347 |
| ... at 32 nodes and 49 MB/s | 1,162, 1,108, 1,070, 731, 365, 322 |
| A detour once only other regions have sent for a timeout | 1,053, 845, 299, 300, 301, 298 |
| ... at 32 nodes and 49 MB/s | 839, 433, 303, 304, 305, 305 |
| **A detour once a new batch is followed by nothing from the region** | 883, 700, 301, 301, 299, 301 |

The first trigger would also fire on the repeated acks of an idle committee. Three other pairs were at 301 ms or less from the third second.
In the testbed run above, a cut between Virginia and Sydney on top of 1% loss gave 603 ms for 2.5 s, and then 302 ms.

## One slow node

The health check and the overload levels needed no change. With one of 24 simulated nodes at a tenth of 34 MB/s, the others had a p99 of 307 ms
when its link was limited, and 303 ms when its disk was. `scenarios/slow-node.toml` gave 455 ms in the first 3 s of a slow link, 323 ms after
them, and 339 ms with a slow disk as well.

The first test of a slow disk had one sender of 20 MB/s in São Paulo, among 12 nodes in 4 regions, and failed with 981 ms. Starting the fault
after 8 s made it 3,964 ms. The disk was not the cause: without any fault, that load needs from 7 s to over 18 s to settle after a cold start, at a
p99 of 2 to 11 s (four seeds each, with and without detours around cuts). It fills half of a connection's 4 MiB window; the reference load fills
about a quarter. That is not fixed. The test now spreads the same 20 MB/s over all senders, where three seeds give 344 ms, and 341 without the fault.

## What a liar could do with datagrams

| Fault | Fix |
|---|---|
| A report needed no knowledge of its probe. A liar with a host name could point it at a third party, report blindly, and have every node send its feeds there. | A report repeats a random token of the probes, and is never larger than a probe. |
| The library's decoder transforms 65,536 points for any block. A 43-byte parity fragment took 455 µs, so 2,200 a second would occupy a worker. | One decoding per 4 KiB received, after a burst of 32. A limit per second would still give 21 liars two cores at honest rates. A block without one waits for further fragments. |
| Any datagram, also a stranger's, suspended wake-up moderation for a second. | Only an authentic one does. |

One liar can still turn a node's parity on, by reporting losses or by dropping TCP packets. That costs only the parity's bytes and CPU time.

## Parity against TCP alone on 64 machines

Loss was between regions only. Cells have the median subscriber's p99 in ms, which one slow machine does not decide.

| Packet bytes; messages/s | 0.1%: parity; TCP | 1%: parity; TCP |
|---|---|---|
| 60,000; 50,000 (93c35bb, different machines) | 317; 599 | 356; 577 |
| 1,500; 10,000 (00363cf, the same machines) | 414; 535 | 608; 1,723 |

Parity stays the default. Without loss it started on no node in two reference runs, and on 2 of 64 in an overloaded run with small packets.
