# The cost of an ack, from 64 to 1,000 nodes

## Problem

On 64 machines a node took 1.2 cores at 10,000 messages/s, nearly all of it fixed cost per ack and batch. At 1,000 nodes an ack
has 36 KB of tips, and the targets are half a core and 1 GiB for the quadratic parts, and a p99 of 1.5 s on one core.

## Each change

`replica_cost` feeds one replica its peers' traffic through relays. Each row is on top of the previous one: three alternating runs
of two repetitions, on an idle 2-core virtual machine. It has no instruction counters, and its speed drifted by 40%.

| Change | Commit | 64 nodes, 10 ms: decode and verify; replica, cores | 1,000 nodes, 400 ms: the same | Logged acks and quorums at 64; 1,000, MB/s | Acks sent at 1,000, MB/s |
|---|---|---|---|---|---|
| None | `f13471d^` | 0.43-0.51; 0.07-0.10 | 0.28-0.41; 0.41-0.59 | 17.1; 96.7 | 60 |
| [Tables for the keys](signature-verification.md), compressed acks in the log, four dictionary slots | `5e0588f` | 0.39-0.63; 0.09-0.11 | 0.30-0.39; 0.41-0.57 | 4.2; 7.1 | 45 |
| Fewer allocations for Merkle trees, encodings and frontiers | `8c7d6ea` | 0.41-0.51; 0.08-0.10 | 0.28-0.32; 0.44-0.47 | 4.2; 7.1 | 45 |
| Direct acks in turn, quorum indexes as differences, rarer fork checks, a resumed dependency check | `78009d4` | 0.34-0.49; 0.07-0.10 | 0.27-0.33; 0.36-0.52 | 3.8; 4.8 | 21 |
| A chain's tips prefetched before the quorum search | `07f5b07` | 0.35-0.49; 0.06-0.11 | 0.28-0.37; 0.29-0.38 | 3.8; 4.8 | 21 |

The byte counts are exact. **Of the CPU changes, only the prefetch at 1,000 nodes is beyond the noise.** I had expected the tables to
halve the first column. Doubling the interval does halve it.

These were not measured by themselves: skipping an ack that a later one in its bundle supersedes and resuming the dependency
check, which both act only on a node that is behind, and mimalloc and `#[inline]` for the simulator.

## Acks in the log

At 93 MB/s per node, 8 nodes fill their machine's 8 GiB disk in 11 s. Only the last option was built.

| Option | Result |
|---|---|
| Log fewer acks | B5 needs the certificate before the delivery. Reusing logged acks [saved 14%](replica-cost.md). |
| Heights only, with digests from the stored batches | A certificate would read and pin a batch of every chain. |
| References to the node's own acks, which are logged whole | They lack the heights that it skipped or has not acked yet. I estimated a factor of 3. |
| **A dictionary per group of `2n` acks, and no progress** | A factor of 5 at 64 nodes and 30 at 1,000. |

The price is that an ack refers to its predecessor. A certificate reads about `n` more records, which are smaller, and one damaged
record makes the rest of its group unreadable until peers replace those certificates. Reading was not timed.

## Verifying only the deciding acks: not built

Each chain is decided by its own last voters, and the chains are in all regions. An [earlier experiment](replica-cost.md) found
that quorums need 5,304 of 6,300 acks a second, so lazy verification saves at most 16% unless deliveries wait. It would also
need a queue of unverified acks per connection, and claims and forwarding that trust none of them.

## A trial with 1,000 nodes: failed

1,000 processes ran on 32 machines of 8 cores, a quarter of the intended CPU, in one site, with 1 s intervals (`07f5b07`).

| Observation | Change, not yet tried at this size |
|---|---|
| After 59 s, at least 22 nodes on 6 machines were not ready, and those machines left the run. The logs show 34,000 handshake timeouts and 130,000 reconnections, although first dials were spread over 6 s. | At most 64 dials at a time |
| A node verified 300 signatures a second on 0.18 cores and fell behind. 481 of 9,580 messages were certified. | None |
| Repair scans were among the largest entries of the profile, because a node that is behind builds an offer for every claim. | 2 µs per claim between scans |
| 13% of the CPU was the virtual machine's first touch of memory. A process reached 1.1 GiB. | None |

Reading the code had already found direct acks of 36 MB/s, 1,100 dials a second to 333 stopped nodes, and 500 keepalives a second.
Their periods now grow with the committee.

## 64 nodes on one machine: not reached

| Load | Intervals | Result |
|---|---|---|
| 500/s | Adaptive | p99 2,203 ms before the faults, at 270 signatures a second per node |
| 2,000/s | Adaptive; 120 ms; 100 ms with direct I/O | Not drained after 20 s |
| 2,000/s | 70 ms | p99 22 s |

A node has 0.1 cores there. Up to a third of the machine went to the first touch of memory, and once behind, the nodes sent 39 to 62
times the payload across regions. The key tables added 2.6 GiB of first touches under that load, so a node now builds them at its
start. Idle nodes take 3% of a core under the testbed, which polls their status, and 1.0% without it.

## Aggregation: on paper only

A message waits for a batch interval, an ack interval and two relay flushes: up to 3.2 intervals. A p99 of 1.5 s therefore needs
about 400 ms, at which the protocol takes 0.6 to 0.9 cores before any socket. All-to-all acks probably miss that target on one core.

Signatures are about a seventh of that, so aggregating them alone gains little. The tips must be aggregated too, which needs many
nodes to sign the same tips. A regional aggregator would propose a vector, collect BLS signatures and send one ack for its region.
A node would then read 8 vectors per interval instead of 1,000, for 8 verifications of 1.5 ms. It costs a round trip inside the
region, a second kind of key, and a fallback for a lying aggregator and for a member that cannot ack one proposed tip. B8 and
recovery, which use individual acks as replies, would need new proofs.

## What breaks first at 10,000 nodes

In order, scaled from the figures at 1,000:

1. **Latency.** At 2.5 million tips a second the interval is 40 s, and a message takes two minutes.
2. **Memory.** Three acks per signer take 19 GB, the claims 1.6 GB, and the dictionaries of 10,000 connections 14 GB.
3. **The disk budget.** An idle chain keeps its last quorum, which is cubic: 3.4 TB.
4. **Certificates.** One has 6,667 proofs and 4 MB, more than the range that it certifies.
5. **The mesh.** 50 million connections, and 5 minutes to detect a silent one.

Aggregation removes the first four. Headers then remain, with 30 KB of dependencies each, and need differences from their parents.

The later changes below and in [replica-cost](replica-cost.md) lower constants, and leave this order. Starting also becomes a limit:
10,000 handshakes would take a node about 40 s of CPU, and its key tables 530 MiB.

## Why the trial with 1,000 nodes failed

| Cause | Evidence | Change |
|---|---|---|
| Handshakes share a node's CPU, so they time out together after 5 s, and are repeated. The limit of 64 dials does not protect the node that accepts. | Reproduced with `rivenhall dev --nodes 256` on 8 cores, which is twice the trial's handshakes per core | The timeout is 5 s per 64 nodes |
| A node that was behind [searched for quorums in vain](replica-cost.md#a-node-that-lags), and could not recover. | Reproduced at 64 nodes. For the trial it is a guess. | Fixed there |
| A node had 0.25 cores. At 1 s intervals, the protocol alone needs 0.25 to 0.4. | `replica_cost` | None |

| Handshake timeout at 256 nodes | Connections lost while starting | Ready after |
|---|---|---|
| 5 s, one run | 9,685 | 48 s |
| 20 s, one run before and one after it | 13; 164 | 39 s; 43 s |

The trial itself has not been repeated.

## 64 nodes on one machine, again: not reached

At 2,000 messages/s for 10 s every message now completes, with a p99 of 3.0 and 3.3 s in two runs. They had 8 cores of a machine
whose other cores were busy, and a profiler. Signatures are 2% of the profile and the state machine 5%. The kernel takes 47%, of which
15 points are the first touch of huge pages, and the testbed takes 1.4 cores. So no cheaper ack can reach 600 ms here. An idle node
took 1.2% of a core on that machine, with a flat profile in which the kernel has 40%.
