# Threads and wake-ups

## Problem

The node took 0.88 cores at the reference load against a goal of 0.5, and a machine switched context 36,000 times a second. The
guess was that the node's wake-ups caused much of both. It was wrong.

## Moderation and one worker

A hook made a runtime thread that parks more than once per interval sleep first, as a network card moderates its interrupts
(`experiments/wake-up-moderation.patch`). **Cluster** is one run on 64 machines, half of them with one worker, in which all nodes
changed the interval every 20 s. **One machine** is 48 nodes in 8 regions at 3,000 messages/s on 32 cores, in three alternating runs.

| Workers | Interval | Cluster: node cores | Cluster: switches/s | One machine: node cores |
|---|---|---|---|---|
| 2 | None | 0.912 | 36,600 | 0.45, 0.37, 0.39 |
| 2 | 1 ms | 0.912 | 37,200 | 0.40, 0.36, 0.39 |
| 2 | 2 ms | 0.907 | 36,500 | 0.41, 0.40, 0.36 |
| 1 | None | 0.882 | 37,000 | 0.33, 0.33, 0.35 |
| 1 | 1 ms | 0.877 | 35,800 | 0.35, 0.33, 0.31 |
| 1 | 2 ms | 0.858 | 34,300 | 0.30, 0.33, 0.31 |

At 2 ms each runtime thread parks at most 500 times a second, so nearly all switches belong to the rest of the machine. Moderation is
not used. One worker saves 0.03 cores, but it would be 57% busy, and a machine that loses half of each core could not keep up. Two stay.

## Where the time goes

Cores on one machine of the cluster, by the 700 largest symbols. Each row includes a little of the testbed's clients.

| Part | Cores |
|---|---|
| Kernel: sockets and the log | 0.19 |
| Allocator | 0.08 |
| Copies | 0.08 |
| Ed25519 | 0.08 |
| The replica | 0.06 |
| BLAKE3 | 0.05 |
| TLS | 0.05 |
| Tokio, HTTP/2 and the node's tasks | 0.05 |
| Decoding and validating messages | 0.03 |

No row is large. With 6% of the payload and 3,500 signatures a second, a node already takes over 0.33 cores, so about half of the
cost follows the number of batches and acks. Reaching 0.5 needs fewer of those, and not only a cheaper path for each message.

## Other attempts

Node cores with 32 nodes in 8 regions at 12,000 messages/s on 32 cores, in three alternating runs. The first row always ran first.

| Build | Cores | Verdict |
|---|---|---|
| The default | 0.61, 0.54, 0.50 | |
| With TLS writes of 64 KiB to clients, instead of a whole frame | 0.52, 0.50, 0.51 | The larger writes show no gain at this rate. They stay for replays |
| Fat LTO and one codegen unit | 0.50, 0.47, 0.50 | Within the noise, and slower to build |
| jemalloc, whose thread cache reuses the last freed block | 0.58, 0.56, 0.57 | Worse |
| jemalloc with huge pages | 0.52, 0.53, 0.53 | No gain |

Validating ASCII text as bytes, and skipping hidden messages without decoding them, are in the code. The first is within the noise
of `replica_cost`, and the second was not measured. Not built, because the profile bounds each at about 0.02 cores: decrypting into
the logged buffer, one decoding pass per response, and borrowed strings in the client.

## Deferring the engine's input: not kept

A relayed message can only take effect at the next flush, ack or commit. `experiments/deferred-input.patch` therefore leaves the
engine asleep until its next timeout. With [variants side by side in one run](allocator.md#a-stack-of-freed-blocks-per-thread), and
50 ms intervals, one worker took 105.4 ± 1.3 ms of CPU per second. With the patch and the allocator's stacks it took 96.5 ± 0.8, of
which the stacks explain about 4. On a saturated machine the patch gained nothing (78.5 ± 2.9 and 76.6 ± 2.3), because inputs
accumulate there anyway. Those machines set the p99, and a striped batch would wait up to 7.5 ms longer.

The same runs put one worker at 96.0 ± 0.6, two at about 112 and four at 126.8 ± 1.0, with 60 ms intervals.

## What steal time is

On 16 machines at 50,000 messages/s, threads of idle priority kept all four cores from halting in every fourth period of 10 s. The
highest steal fell from between 0.9 and 1.2 cores to 0.4, and every machine got about 3.55 cores. So steal is mostly the host's delay in waking a halted
virtual core, and not a lack of CPU time. That run was overloaded by a wrong topology, so a second one compared latency, in one region
with uniform senders. Cells are three periods of 10 s.

| Polling | Completion p99, ms | Highest steal, cores | Machine cores |
|---|---|---|---|
| None | 102, 274, 127 | 0.5, 1.5, 1.1 | 1.5 to 1.7 |
| On all four cores | 110, 170, 123 | 0.3, 0.5, 0.4 | 3.5 |
| On the two cores that take the device interrupts | 328, 175, 134 | 1.3, 0.6, 1.0 | 2.8 |

Polling is not built. It costs two cores, gives even a quiet machine 0.3 cores of steal, and shows no gain beyond the noise. On a
contended set of 64 machines it halved the highest steal, from 2.5 to 1.3 cores, and those machines still fell behind.
Confining node and clients to two cores, and `SCHED_BATCH`, changed neither steal nor CPU time.

## Moderation that knows the engine's deadline

Two earlier conclusions here were too quick. `node_cost --interval-ms 30 --seconds 8` gives one real node the whole reference load. Its
profile is flat because nearly everything misses the cache: 100 MB/s pass through a core's 1 MiB several times between two uses of a
table or a function. Only handling more per wake-up helps with that. Each row is one run of three nodes side by side on 8 cores, in ms of
CPU per second in the workers, with their wake-ups per second in parentheses.

| Two workers, no moderation | Variant | Variant |
|---|---|---|
| 550 (1,495) | Engine deferred to its timeouts: 500 (1,516) | One worker: 467 (766) |
| 568 (1,474) | Deferred, and each worker polls every 3 ms: 450 (761) | The same with one worker: 385 (347) |
| 546 (1,462) | Both poll every 3 ms and at the engine's timeouts: 511 (1,181) | The second polls only every 12 ms: 447 (642) |
| 623 (1,340) | The last again: 512 (629) | The same with one worker: 476 (488) |
| 594 (1,376) | No sleep; the engine only yields to the other readers: 597 (2,000) | **6 and 24 ms: 444 (445)** |

In the last three rows the engine yields once per wake-up instead of being deferred. A sleep ends at the engine's next timeout and at
every commit, so a flush or ack still covers all input that has arrived. What waits longer is a striped batch at its first relay, a
request, and the work of the last sleep. The second worker gives most of a single worker's gain, and keeps two cores' capacity: a worker
that stays busy does not sleep.

Remote nodes, followers and congested nodes do not moderate. Nor does a node that receives datagrams, whose buffer can be as small as
416 KiB. The simulator does not model the sleeps.

The commit against its parent, in four alternating runs on an idle 32-core machine, with two workers per node:

| Measure | Without | With |
|---|---|---|
| `node_cost` at 64 nodes and 50,000/s: cores of the whole process | 0.68, 0.69, 0.66, 0.70 | 0.58, 0.57, 0.62, 0.65 |
| 32 nodes in 8 regions at 8,000/s: cores of the median node | 0.37, 0.31, 0.31, 0.32 | 0.27, 0.27, 0.27, 0.26 |
| ... completion p50, ms | 290, 290, 290, 290 | 296, 296, 297, 296 |
| ... completion p99, ms | 321, 322, 323, 322 | 331, 331, 333, 334 |

I had estimated a cost of 4 ms, and it is 10. Moderation stays, because machines that are short of CPU add hundreds. On machines that
lose no CPU, the better choice is to remove the `on_thread_park` hook in `main.rs`.
