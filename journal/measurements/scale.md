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
| [Tables for the keys](../decisions/signature-verification.md), compressed acks in the log, four dictionary slots | `5e0588f` | 0.39-0.63; 0.09-0.11 | 0.30-0.39; 0.41-0.57 | 4.2; 7.1 | 45 |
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
| Log fewer acks | B5 needs the certificate before the delivery. Reusing logged acks [saved 14%](../decisions/replica-cost.md). |
| Heights only, with digests from the stored batches | A certificate would read and pin a batch of every chain. |
| References to the node's own acks, which are logged whole | They lack the heights that it skipped or has not acked yet. I estimated a factor of 3. |
| **A dictionary per group of `2n` acks, and no progress** | A factor of 5 at 64 nodes and 30 at 1,000. |

The price is that an ack refers to its predecessor. A certificate reads about `n` more records, which are smaller, and one damaged
record makes the rest of its group unreadable until peers replace those certificates. Reading was not timed.

## Verifying only the deciding acks: not built

Each chain is decided by its own last voters, and the chains are in all regions. An [earlier experiment](../decisions/replica-cost.md) found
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

The later changes below and in [replica-cost](../decisions/replica-cost.md) lower constants, and leave this order. Starting also becomes a limit:
10,000 handshakes would take a node about 40 s of CPU, and its key tables 530 MiB.

## Why the trial with 1,000 nodes failed

| Cause | Evidence | Change |
|---|---|---|
| Handshakes share a node's CPU, so they time out together after 5 s, and are repeated. The limit of 64 dials does not protect the node that accepts. | Reproduced with `rivenhall dev --nodes 256` on 8 cores, which is twice the trial's handshakes per core | The timeout is 5 s per 64 nodes |
| A node that was behind [searched for quorums in vain](../decisions/replica-cost.md#a-node-that-lags), and could not recover. | Reproduced at 64 nodes. For the trial it is a guess. | Fixed there |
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

## One real node of 1,000

`replica_cost` had suggested 0.6 cores. `node_cost` runs the real process against 999 mock peers, and found twice that. These are single
runs at 5,000 messages/s on a machine with a load average of 50 to 120, where one build measured from 0.67 to 1.03 cores. So
the shares of the profile say more than the totals, and no change was timed by itself.

| State | Interval | Cores | Memory, MiB |
|---|---|---|---|
| `6fd038e` | 400 ms | 1.29, 1.35 | 1,070 |
| With the first five changes below | 500 ms | 1.13 | 751 |
| With all but the last | 600 ms | 0.71 | 726 |

| Change | Share of the profile before | After |
|---|---|---|
| Maintenance reads the peers' releases once per scan interval, and shares them instead of copying 8 MB twice a step | 25% | 2% |
| Freshness checks at most twice per scan interval | 1.2% | Under 0.4% |
| The fork check skips tips that the tally has compared | 0.6-2.0% | 0.6% |
| Read buffers share the memory of 64 (since replaced by one per thread) | 250 MiB | 16 MiB |
| Claims in one matrix, with rows of an odd number of cache lines | 9.0% | 8.6%. I had expected much more from avoiding conflict misses. |
| Two dictionary slots per chain on a connection, instead of four | 9.1% | 6.4% |
| Allowances are followed only for chains on the work list | 2.1% | Under 0.6% |
| One worker thread: context switches and wake-ups of the workers | 5.2% | 3.7% |
| A throttle without a limit ticks less often | 2.3% | Under 0.8% |

What remains is flat: Merkle trees 7%, the tally 14%, mostly cache misses, and the kernel 20%. Logged acks (2.1 MB/s, 1.6%) and the
dependencies in headers (under 2 MB/s) were not worth a new format.

Reading found three more things that reach all peers. A lagging node polled them twice a second, and each answered with a 36 KB ack. A
sibling with a round trip above 333 ms made every renewal of a lease a broadcast. And a round trip that varies with CPU load kept every
connection at a ping per tick. The pacer also measured its peers over less than one interval, so 1,000 nodes could never stretch.

## The trials on 128 machines at `942e986`: both collapsed

| | 256 nodes | 1,000 nodes, 1 s intervals |
|---|---|---|
| Start | No failure | Connected within 17 s |
| Before the collapse | 10,000/s: p50 495 ms, 0.82 cores | 1,000/s for 6 s: receipts after 2.5 s, 0.30 cores, 3.6 of a machine's 8 |
| After it | At 50,000/s: a stall at 0.5 cores | 333 GiB across regions for 17,000 messages; 3.1 GiB a node |

The runs have no protocol counters, so the cause is inferred from the code, the profile and the bytes. I had scaled the periods, and
not the thresholds that are compared with them.

- A node followed at 1.5 s of lag, and repairing one slow relay takes 5 s at 1,000 nodes. With 125 relays per region one is always
  slow. So a whole region followed, stopped relaying, and received uncompressed acks from every signer: 10 MB/s a node, which matches the bytes.
- A follower returned below 750 ms of lag, but got acks only every 0.9 s at 256 nodes and 3.7 s at 1,000.
- Lagging nodes fetched certificates of 667 signatures for up to 1,000 chains, and stale nodes sent their clients to siblings.

The lags now grow with the period factor, and certificate fetches, ack leases and snapshot offers have bounds. The price is that a current
node of 1,000 may be 22 s behind instead of 6.

To test the cause, I forced the periods of 1,000 nodes on 48 simulated ones (`relay_latency`, 600 ms intervals), and made four nodes
slow for 10 s:

| CPU of the four | Old lags | New lags |
|---|---|---|
| 0.005 cores | p99 is 37 s when the load ends, 16 s later | Back at 1.4 s as soon as the nodes are |
| 0.001 cores | Never drains | Back at 1.4 s after 8 s |

With 64 such nodes, p99 is 1,345 ms without faults. Stopping `f` of them gives 5.4 s, and then 1.5 s.

## 64 nodes on one machine, a third time: not reached

Completion at 2,000 messages/s, one run each on 8 cores of an idle machine, with one worker thread per node and a batch cache of 8 MiB:

| Intervals | With huge pages: p50; p99, ms | Without |
|---|---|---|
| Adaptive | 2,891; 4,553 | **1,461; 2,304** |
| 130 ms | 1,951; 3,400 | 1,487; 2,543 |
| 200 ms | | 1,459; 2,233 |

Local clusters with four or more nodes per core now run without huge pages. On a busy machine, direct I/O gave a p99 of 11 s, and
a memory file system 2.6 to 3.4 s, so the disk is not the limit. The scrub took 8.6% of the machine, and now yields at lower loads.

Stretched intervals trap followers as a large committee does, so their lags now also grow with the interval. In two runs before
and two after, not alternating and on a busy machine, p99 was 3.4 and 4.9 s against 2.4 and 3.1 s before the faults. From 10 s after the
restarts on, it was 13 and 21 s against 1.7 and 1.8 s.

600 ms needs intervals of about 150 ms. Scaled from the reference load, a node then takes 0.09 cores with warm caches. It has 0.1
beside the testbed's 1.6 cores, and a message waits for a core at about ten steps. Only half the cost per packet and batch would do.

An idle node went from 1.12 and 1.16% of a core to 0.92 and 0.96% in alternating runs, which include all changes since `6fd038e`.
Repeated acks had kept it scanning for gaps. It still wakes 80 times a second, down from 110.

## The trials at `f7cb327`

| Nodes | Result |
|---|---|
| 256 | Drains without a violation, which the previous trial did not. p99 was 655 ms at 10,000/s, and 69 to 81 s at 50,000/s, with 63 times the payload across regions. The median machine used 5 of 8 cores, and the worst lost 4 to steal. |
| 1,000, intervals of 1 s | Collapses at 5,000/s, with 6.4 of 8 cores in use. 71,559 of 129,000 messages were certified, and 22,692 had reached every subscriber 60 s after the load. 333 nodes were killed during the collapse. |

The cause of neither is established. The bytes across regions suggest that relaying breaks down once many nodes lag.
