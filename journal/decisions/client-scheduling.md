# Client scheduling: bytes, shared scans and no convoys

## Problem

At the reference load, subscribers on machines that lost half of their CPU to the hypervisor fell behind their nodes, and
completion p99 was 10 and 35 s. With 1,000 publisher connections and 2,000 filtered subscriptions on the busiest node, its
subscriber was 34 s behind while the node lagged by 0.1 s.

Tokio gives each ready task one turn, so the one stream that carries 100 MB/s got a thousandth of the turns. Every filtered
subscription decoded every batch and sent a response for every commit.

## Steps

Completion p99 with those 3,000 clients. **Cluster** is `scenarios/reference-clients.toml` or a shortened form of it on 64
machines. **Local** is 4 nodes at 40,000 messages/s on 8 cores beside compilers, where the gRPC thread is saturated. Each figure is one
run, and each step exposed the next cause.

| After | Cluster | Local | What remained |
|---|---|---|---|
| Nothing | 31 s | | |
| A thread for gRPC, the scheduler and shared matching | 21 s, 31 s | 19 s | A reconnect storm. Each new subscription also read its own backlog |
| Shared scans, kept connections, cached credentials, 2,048 handshakes | 4.9 s at first, then 364 to 524 ms, as without them | 8.2 s | A convoy at the engine's queue |
| A long engine queue; one turn for a connection and its call | | 230 ms | The filters received 223 of 17,000 messages |
| Opening from memory; priority for a permit's holder | 6.8 s | 110 ms (135 before the clients started) | The filters kept up, but on the cluster the main subscriber stalled twice |
| Priority for a time; the larger window and responses below | 3.6 s for 5 s, then 911 ms (386 without them) | | 798 failovers when all clients start at once. The goal of 10% is missed |

The thread alone, without the extra clients, gave 432 and 471 ms in runs that alternated with the 10 and 35 s. The changes within a
row were not measured apart. On an idle machine, three alternating local runs with and without the long engine queue (and
larger TLS writes) gave 15.9, 16.0, 19.6 against 27.1, 17.1, 21.5 ms.

## Scheduling

| Option | Verdict |
|---|---|
| A second thread for heavy streams | A connection's weight is unknown when it is accepted, and its socket stays with the first thread's driver |
| Longer turns for heavy streams | One flow-control window per round of 1,000 tasks is below 100 MB/s |
| All light tasks in one `FuturesUnordered` | Once Tokio's budget is used up, it polls every ready future in vain |
| A waker that queues tasks without credit | Chosen, and the only one built. Each byte gives 1 µs of priority; other tasks enter 16 at a time |

At first 32 KiB paid for one immediate turn. A connection that needs more turns than that for a response would finish it at the
light tasks' pace, and new credit did not promote a queued task. In one cluster run the subscriber fell to 4% of the rate for 7 s,
which fits that, but no local run reproduced it.

I had not expected that a fair queue makes every small semaphore a convoy. A task that is granted a permit holds it while it
waits for its turn, so 64 slots of the engine's queue admitted 64 requests per round, and 2 read permits opened 2
subscriptions. The throughput then fell as the backlog grew. Nothing showed this until the thread was saturated.

## Filters

One scan matches each message against an index of all patterns, and tells a subscription which batches and messages to read.
The subscription's own position still decides what is shown, so duplicates (D3) have one implementation.

- **The index** lists a pattern under its rarest literal token. A trie would take 6 MB for one subscription's largest
  patterns, and an index by prefix would put every `*.ACCOUNT` in one list.
- **The first version had one live scan**, and a new subscription read up to it by itself. For 2,000 that are half a second
  behind, that is 100 GB. A ring of recent subject hashes would not have helped after a restart. Subscriptions now gather in
  further scans, which merge when they meet.
- **It also matched only what the scan itself would show.** A subscription with an end cursor can need the other copy of a
  duplicate, so it would have missed that message. A scan now matches every message, and a test covers it.
- **Cursor-only responses** share 500 a second. A fixed interval per subscription would grow with their number.

A subscription with more than 128 unread matches reads the log by itself until it is current. Thousands of dense filters that are
all far behind therefore still cost one pass each.

## Clients

A call that timed out dropped its connection, and every handshake parsed the committee file. That took 1.7 cores and kept the
calls timing out. An idle connection still sends one PING a second, which is the price of detecting a paused node in 4 s.

## Replay

Thousands of 2 KiB messages a second from the page cache, for 210,000 messages on 4 cores of a shared machine, in three alternating
runs. The second column has 65% of each core taken at real-time priority, in slices of 4 ms.

| Build | Free cores | Starved |
|---|---|---|
| 4ccb195 | 292, 369, 372 | 90, 95, 144 |
| The steps above | 505, 505, 574 | 98, 127, 164 |
| ... with a client window of 16 MiB | 420, 461, 511 | 128, 162, 172 |
| ... or with responses of 2 MiB and segments kept open | 280, 318, 352 | 126, 139, 156 |
| **... with both** | 401, 552, 639 | 163, 205, 205 |

The last row costs the node 2.5 to 4.0 µs per message, and reads 331 to 375 thousand a second after the page cache is dropped. That
disk reads 8 MiB ahead; one that does not was not measured. A stalled subscription can now hold 16 MiB in its client.

The batch cache also counted a lagging subscriber's reads as uses, so it evicted what that subscriber needed next. It now evicts
in the order of the log. This came from reading the code, and has no measurement.

## Where the 911 ms came from

In that cluster run, the subscriber's socket held up to 5 MB of unread data for 7 s, and afterwards the subscriber lagged by at most 45 ms.
So the client process was late, and only after the start. Its one runtime gave the subscriber one turn per round of 3,000 clients.
These changes have no measurement of their own:

| Cause | Change |
|---|---|
| The library queued two responses per turn, whatever their size | It queues 4 MiB |
| The testbed ran all applications on one runtime | Subscribers, publishers and filters have separate threads, as separate processes would |
| After 500 ms without a receipt, each producer requested the status of all 64 members, and 798 failed over when that was slow too | `availability_only`. A unary call also keeps its priority until it responds |
| Light streams shared a queue with handshakes, whose first step and periodic verification bypassed it | Public-key operations have their own queue, and enter one at a time |

## More threads

One thread limited 10 subscribers to about 35,000 messages/s. It also saturates at about 11,000 requests a second from 1,000 connections
on a busy machine, because each connection's state is cold. **Many** is 8 nodes and all clients on 8 cores at 24,000 messages/s, with
30 ms intervals. The 3,000 clients start at node 0 after 4 s.

| Option | Result |
|---|---|
| Tokio's work-stealing runtime with 4 workers | The gRPC threads of node 0 took 40% more CPU time in Many, and 23% more with one heavy publisher. One profile each, beside compilers |
| Every connection above 1 MB/s goes to one of 4 further threads | 10 subscribers: 49,000 to 56,200/s against 31,700 to 37,400. But `sustained-4` took 20.2 to 21.6 µs per message and node, against 17.7 to 19.1 |
| Such a connection moves only off a saturated thread | Many beside compilers: p99 1,032 and 721 ms, with 301 and 189 failovers. The light connections saturated their thread |
| **Any connection moves off a saturated thread, and back when two threads fit in one** | 433 and 338 ms without a failover, alternating with those runs |

I landed the second option after reading profiles, and believed that it saved CPU time. Alternating runs on an idle machine showed
the opposite: a busy thread handles several events per wake-up, and in a virtual machine a wake-up costs more than most events.
Four threads for the testbed's publishers likewise cancelled its other gains.

The earlier objection to further threads does not hold. A future can continue on another runtime, and its socket follows by
registering a duplicate of its descriptor there.

Three alternating runs on 8 cores of an idle machine, before and after all of the above and the
[second pass over the data path](client-data-path.md#second-pass), with nothing else changed:

| Figure, in the order of the runs | Before | After |
|---|---|---|
| Many, p99 before the clients start, ms | 99, 98, 90 | 85, 87, 90 |
| In their first 3 s | 285, 262, 212 | 190, 137, 113 |
| In the next 5 s | 296, 163, 93 | 120, 80, 73 |
| 10 subscribers, thousands of messages/s | 32.2, 40.0, 38.8 | 50.2, 57.8, 62.0 |
| `local-throughput`, thousands/s | 98.6, 107.3, 132.0 | 152.3, 138.9, 142.8 |

The 10 `subscribe` processes now take half of the 8 cores, and the machine is saturated.

One run of `00f613c` on 64 machines then had a p99 of 540 ms in the clients' first 5 s and 455 ms in the next 15, without a failover.
It had 534 ms in the 5 s after they left, because other machines' steal time set all three figures. Node 0's subscriber lagged by at most
21 ms. Its gRPC threads took 0.77 cores instead of about 0.34.
