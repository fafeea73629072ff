# Packet loss between regions

## Problem

A lost packet stalls its TCP connection for a round trip. By estimate, at the reference load and 0.1% loss a connection across
regions is stalled 4% of the time with 60,000-byte packets, and 20% with 1,500-byte ones. A message needs dozens of those connections.

## Options

1. **TCP with prompt repair**, as it was. Leases started and relays were replaced for every stall. At 24 simulated nodes and 1% that
   gave 391 ms, but 16 copies across regions and half as many writes again.
2. **The same, aware of loss:** sources get 400 ms more, so only fetches react. This is `protocol.disable_detours`.
3. **Detours:** option 2, and a second copy of distant feeds through a third region. This is the default.
4. **Parity over a region's connections** was not built. With 4.5% stalled, two of nine connections are stalled 6% of the time, and there
   are 56 directed pairs of regions. At 1% loss it would need as much parity as data, and a relay would have to gather shards first.
5. **Datagrams with parity** were not built. They alone would avoid the stall, but need their own congestion control, packet sizing and
   firewall rules, and acks without the tip dictionary. They are the next step for 1% loss with small packets.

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
