# Many producers in one call, and when a producer leaves its node

This continues [publisher-overload](publisher-overload.md). All runs are on 4 cores of a machine that builds and tests shared, at a load average
of 35 to 95, with data on a tmpfs. Only 5fc7d67 was built with LTO. The cores gave between half and all of their time, so counts and CPU times
say more than latencies.

## Sessions

A stream per producer limited a client name to 8,192 producers. Each request also cost a task's turn, an HTTP/2 frame and a buffer at both ends.

| Option | Verdict |
|---|---|
| One state machine for all producers of a call, with one event queue from the engine | Not built. It would duplicate the receipts, retries and refusals of `Publish` |
| **The same `PublishStream` per session, all in one task, with one buffer for their responses** | Chosen. A producer's rules are the same in both calls |
| A session never pauses, and is refused when its share is full | Not built. Busy producers would be refused where they pause today |
| Credit per session in the schema | Not built. The call pauses at 4 MiB instead, and refuses a session whose request has then waited for 500 ms |

`load.shared_client`, 4 nodes, 10,000 messages of 2 KiB a second at node 0. CPU is in µs per message, in three runs:

| Named producers | Node 0 | Testbed, with its subscribers and checker |
|---|---|---|
| 1, on its own stream | 51; 44; 46 | 37; 36; 35 |
| 5,000 | 70; 69; 66 | 58; 59; 53 |
| 100,000 | 77; 77; 76 | 65; 69; 69 |

With 100,000, the nodes took at most 304 MiB and the testbed 875 MiB. The p99 was 22 ms in the one run whose second phase I kept.
**They still cost 1.5 to 1.7 times as much as one.** One producer merges the messages of a millisecond into one request, and many cannot. About half of the
difference is in the gRPC threads and half in the engine. The profile is flat: lookups and first accesses of each producer's state, none above 3%.
A client closes idle sessions beyond 8,000, so the last row opens a session for nearly each message.

With 64 producers that publish as fast as they can, 11 sessions were refused in 600,000 messages, and none failed over.

## `reference-publishers.toml` on one machine

`scenarios/local-publishers.toml` has 8 nodes and 2,500 clients. One run each, and times in s:

| Build | Rate; spike | Nodes' priority | p99 of the two spikes | p99 of the 10 s that begin 15 s after each | Failovers |
|---|---|---|---|---|---|
| 5fc7d67, with a budget of 512 MiB | 6,000; 40,000 | Lowest | Not drained | Not drained | 122,697 |
| cafb5a1 | The same | Lowest | 51; 38 | 50; 19, and it drained after 11 s more | 14,928 |
| cafb5a1, with about half of its cores | The same | Normal | Not drained | Not drained | 7,888 |
| 5fc7d67 | 4,000; 20,000 | Raised | 8.3; 6.5 | 0.64; 0.57 | 2,464 |
| 5fc7d67 | 4,000; 40,000 | Raised | 13; 12 | 0.53; 0.53 | 3,111 |
| With this entry's changes | 4,000; 40,000 | Raised | 20; 14 | **3.9**; 0.38 | 6,194 |

So 5fc7d67 collapses only if the steady load nearly fills the machine, and in the first row its small budget also made retries fail with `TOO_OLD_TO_COMPARE`.
**In the one comparable pair, the new build drained more slowly than 5fc7d67**, and took 22% more CPU. It had 6,035 `RECOVERING` refusals against 136: the sibling
refuses a producer that has just moved (D6), which sends it back. I did not tune for that refusal, since owner chains remove D6.

## A busy node looked paused

At 6,000/s without a spike, cafb5a1 had 1,712 failovers and no `OVERLOADED`. My explanation is that a round through 1,000 connections took longer than a probe's 500 ms.
A client cannot tell that from a pause, but the sibling can: it still delivers the node's chain. A cut link to the client looks the same from there,
so the client also opens a TCP connection, which the node's kernel accepts however busy the node is.

That gave 730 failovers, in one run. I then lengthened the repeated checks from 250 ms to 1 s, and did not measure that alone. The cost is that a proxy which
accepts and drops is left after 4 s instead of 1 s, if other clients keep the node's chain advancing.

## Failover

Receipt p99 in s, at 200/s on 4 nodes, with faults of 7 s that start 11 s apart. The publishers name their subscriber's cursor in `after`. One run each:

| Fault of the producer's node | cafb5a1 | The lag rule alone | Also despite a dependency |
|---|---|---|---|
| Cut off | 6.9 | 6.9 | 1.5 |
| Cannot send | 6.9 | 6.9 | 1.4 |
| Cannot receive | 6.9 | 6.9 | 1.9 |
| Paused for 5 s | 1.2 | 1.2 | 1.6 |

A second run of the last column gave 1.4, 1.4, 1.8 and 1.5. I did not find out why the pause took longer there.

- A cut-off node is current for 3 s or more. Its `lag_ms` shows the cut sooner, once a status request renews an old check.
- That passed its scripted test and gained nothing here. A producer whose `after` its client had not seen also waited for the dependency timeout, 8 s in all.
  It now leaves, so a dependency that does not exist ends as unknown instead of refused if the node is cut off meanwhile.
- Every failover slowed the next one for 30 s. Now only one after late receipts does.

## The reconnect storm

600 subscribers resume at a node with 4% of a core. The counts every 5 s were 130, 269, 356, 392 and 420, and 104 exited. Public-key operations were
only about a tenth of the node's profile. Each subscriber that had resumed sent a PING a second, and those took the time that the others needed.

| Change | Result |
|---|---|
| A PING every 4 s if the profile has one node | All resumed, in 31 s |
| The timeout starts again while a running node has not finished the handshake | Beside another cluster, all but 2 resumed in 40 s. Those had just finished their handshakes |
| Also just after such a handshake | All resumed in 25 s, twice, at a load average of 47 |

## Filters

Each match parsed its batch from the start. A subscription that had left the cache also read a whole batch per match, for itself alone. A match now has its offset,
and the last 64 MiB that were read serve all subscriptions. I measured only both together.

`filtered-subscriptions.toml` at 25,000/s, since 4 cores do not carry 50,000. Of 250,000 matches:

| Build | Received, in thousands | Their p99, s | The full subscriber's p99, ms |
|---|---|---|---|
| Before | 119; 176; 114 | 6.3; 7.9; 6.0 | 274; 53; 127 |
| After | 133; 246; 246, and 242 in a run alone | 7.3; 0.5; 1.4; 1.0 | 923; 115; 170; 117 |

The first pair ran at a load average of 92. The full subscriber is slower, probably because the saturated cores now do twice as much for the filters.

## The publish path

Two copies are gone: the client's buffer grew in steps, and the node copied a request that was one frame. All copies in the gRPC and publisher threads were only 3.2% of
the samples of `local-throughput`, and those threads 26%, with TLS and the subscriptions. So this path cannot give the goal of 1.7 times 5fc7d67.
In three alternating runs the new build had 51,600, 56,700 and 51,500 messages a second, and 5fc7d67 had 56,400, 58,100 and 59,300.

CPU in µs per message of the log, in the node and in the client, from `clients/python/benchmarks`, in one run:

| Case | Payload | gRPC | Rust | Python | Command line |
|---|---|---|---|---|---|
| Replay | 100 B | 1.1; 0.6 | 0.2; 0.5 | 0.3; 2.0 | 1.0; 2.2 |
| | 2 KiB | 5.4; 2.4 | 3.0; 3.2 | 2.9; 5.9 | 5.0; 8.2 |
| Filter for one in ten | 100 B | 0.5; 0.1 | 0.4; 0.1 | 0.4; 0.4 | 0.3; 0.3 |
| | 2 KiB | 2.1; 0.5 | 1.9; 0.5 | 1.8; 1.3 | 2.1; 1.1 |

A Python client takes 9 µs to publish 100 B, 13 µs for 2 KiB and 2,200 µs for 1 MiB, and asyncio adds 5 µs. That is the largest remaining gap: `publish --lines` takes 2 µs for 100 B.
