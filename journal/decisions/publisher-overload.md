# Overload that sustained itself

## Problem

On 64 machines with thousands of named producers, the busiest node fell behind at a spike. Its clients failed over, its sibling fell
behind too, and neither drained: 63,000 failovers, and 2.1 million messages sent again. `scenarios/reference-publishers.toml` describes
that traffic, and has not been run.

`experiments/starve_firm.sh` reproduces it on one machine with `scenarios/publisher-spike.toml` and 12 busy loops, which leave each of
the firm's nodes about 0.15 cores. In the first such run, 5fc7d67 completed 2,460 messages a second before the spike, and 1,250 to 1,500
in the 20 s after it. With 2 loops it drained.

## Causes and changes

These came from reading the client, and only their sum is measured unless a figure is given.

| Cause | Change |
|---|---|
| A call's timeout discarded its handshake, and each search for a ready sibling made a new one | A handshake is a task of its own, and unary calls share a connection |
| A search polled the sibling every 50 ms, and each waiting producer probed its node twice a second | One poll per probe, shared by a connection's producers. Late receipts lengthen the interval |
| A probe waited in the engine's queue, so a busy node looked paused | The node answers from its last readiness after 100 ms |
| All producers left a silent or lagging node at once, whatever the sibling's state | They leave a queue after a random 3 to 15 s, and for a ready sibling. A failover extends the next timeout for 30 s |
| `OVERLOADED` moved every producer, without jitter | A quarter move. The others wait, for a delay that doubles |
| A failover sent the whole window again | After a queue or a second stall, it starts with one request |
| Each message stayed a request of its own during a backlog | Requests are spaced by half of the receipts' lateness |
| A node that was behind accepted every stream | It serves 128, and refuses the others without decoding them. That refused streams in only one of four runs |

Pausing the excess streams instead would have cost no new stream, but their messages would time out as unknown instead of refused.

## Measurements

Three alternating runs on a busy machine (load average 120 to 190), with the nodes and the loops at normal priority. Times are in s.

| Build | p99 of the spike | p50 in the last 10 s | p99 in the last 10 s | Producers' timeouts | Failovers |
|---|---|---|---|---|---|
| 5fc7d67 | 82; twice not drained | 29; 55; 38 | 64; twice not drained | 1,527; 2,103; 1,460 | 244; 60; 503 |
| All changes | 14; 11; 12 | 0.47; 0.27; 0.33 | 2.9; 1.1; 0.9 | 0 | 1,156; 559; 523 |

5fc7d67 had collapsed before the spike in those runs. Its few failovers probably mean that it could not open a stream on the sibling.
One earlier run without the third and the last change, and with a probe that left regardless of the sibling, also drained, with a spike's p99
of 27 s and 1,714 failovers.

**Open.** Half of the producers or more still fail over, and the sibling then refuses many as `RECOVERING` while it checks their numbers (D6).

## Many producers

A client had one connection per producer, and so at most 3,584. Its first four producers at a node still have their own, which keeps the
treatment of slow links and the use of several gRPC threads. The others share those. A client name is now limited by its 8,192 open calls.

CPU in µs per message of 2 KiB, at 10,000/s from Python, in two runs:

| Producers | gRPC threads | Whole node | Client |
|---|---|---|---|
| 1,000, each with a connection | 64; 67 | 93; 97 | 90; 88 |
| 1,000 on 4 connections | 37; 37 | 68; 66 | 59; 61 |
| 4 | 21; 21 | 50; 43 | 40; 39 |

**One stream for all producers is not built.** By the last row it would save about 16 of the node's 67 µs, unless it also merged
requests. It needs flow control per producer, which HTTP/2 already gives a stream. It would lift the limit of 8,192.

## Connecting

| Symptom | Cause | Fix |
|---|---|---|
| With name lookups of 5 s, no client connected | The timeouts of a call and of a connection covered the lookup, and never grew | The attempt outlives the call, a lookup has only the resolver's timeout, and that of a handshake doubles |
| A restarting proxy's default certificate ended running clients | Any TLS error was final | An error before the server has proved its identity is final only for a client that never connected, at all nodes |
| 600 subscribers never resumed at a node with 4% of a core | The node made handshakes for clients that had left | It skips closed sockets, and the clients wait |

The last fix alone resumed 87 and 109 of the 600 within their timeout of 30 s. The node's queue gave every handshake its first step before
any got its second, and it verified each chain three times. With only the first step queued and a cache of one second, all 600 resumed in
one run, within 30 s. That leaves little margin.
