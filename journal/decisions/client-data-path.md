# Client data path

## Problem

At saturation a subscriber was slower than the publishers, and fell behind until its messages were deleted. Being behind made
it slower still. Outside the batch cache the node verified each batch again, and a nearly full flow-control window made
responses small, each with a trip through the blocking pool.

## Changes

The figures are microseconds of CPU per 2 KiB message in three alternating runs, on a machine shared with compilers (load
average about 50), with optimized builds that kept debug assertions. Differences under 1 µs are noise. **Live** is `publish
--lines` of 40,000 messages through a new node with one `subscribe`; it counts that node's network and engine threads, so it
includes hashing, sending to 3 peers and filling the cache. **Replay** reads the same messages after a restart.

| Build | Live: node | Live: subscriber | Replay: node | Replay: subscriber |
|---|---|---|---|---|
| Before | 15.6, 16.8, 17.6 | 7.9, 9.5, 9.3 | 7.9, 6.7, 8.7 | 10.7, 6.9, 9.9 |
| After | 15.5, 15.4, 16.5 | 6.1, 6.6, 7.3 | 6.3, 6.0, 6.5 | 6.5, 6.3, 6.8 |
| After, without read-ahead | 16.6, 16.6, 19.9 | 8.6, 7.1, 8.5 | 7.2, 6.7, 7.3 | 7.7, 7.2, 7.7 |
| After, with 16 KiB request frames | 17.5, 16.0, 16.6 | | | |
| After, with every read on the blocking pool | 19.3, 17.2, 19.6 | | | |
| After, with `omit_fingerprints` | | | 4.5, 5.2, 4.4 | |

- **Read-ahead.** rustls reads 4 KiB per system call. A `BufReader` per connection would hold 256 MiB at 4,096 connections, so
  the buffer exists only while it has unread data.
- **Large frames.** h2 keeps a buffer as large as a connection's largest frame, so only 64 connections at a time get 256 KiB.
- **Cached reads.** A subscriber that keeps up is served in its own task. The response is encoded from the batch's body into
  one buffer of the exact size. Only `requires` entries still allocate.
- **No hashing in a replay.** A record's CRC32C and keyed header protect what is read back. Fingerprints were the other reason
  to hash. Storing them would add 32 bytes to each 100-byte message, so the Rust client computes one when asked instead.
  `subscribe` prints them all, and computing them cost it 2.5 µs per message, so it sets `request_fingerprints`.

These came from profiles, and have no measurement of their own:

| Change | Evidence |
|---|---|
| A response waits up to 2 ms for a quarter of the largest window | In a replay to a slower client, the node spent 18% of its cycles switching threads and made 1,800 writes where 1,300 suffice |
| P-256 instead of rcgen's default P-384 | P-384 led the profile of 1,000 connections. `openssl speed` signs 42 and verifies 11 times faster with P-256 |
| The first producer or subscriber takes over the client's connection | Each publisher made two handshakes |
| One lock per publish; no timers per line in `subscribe`; no entry count for small requests | Reading the code |
| XXH3 with run-time SIMD selection in the testbed | The largest function of the testbed, but its share of cycles did not change |

## Not built

- **One encoding for all subscribers.** Encoding is one copy, while each subscriber also needs its own encryption and two more
  copies. Cursors, filters and windows differ, so a shared buffer would need its own cache and quota.
- **Outcomes without a channel each.** `oneshot::Sender::send` was 0.1% of all cycles.

## Failover

A new producer waited 3 s for a paused node after its client had just waited 3 s for it. It now starts at the node that
responded last. A running producer waited for its whole failover timeout. Shortening that would resend every window whenever
the cluster is slow, so after 500 ms without a receipt it probes the node instead, and leaves if that takes another 500 ms.

## A race that the speed exposed

A stream checked its quota, hashed the request and only then charged it, so two streams could both take the last room. That
would explain a timeout of the flooding test, which counts refusals. The check and the charge are now one step. Alternating
runs on a busy machine gave only weak evidence: 2 of 60 exceeded a limit of 6 or 7 s before and none of 62 after, apart from 4
and 5 that did so in bursts of load.

## Second pass

A live subscriber cost the node 3.4 µs per message. Of that, 45% was the kernel (zeroing the socket's pages and waking the client),
16% copies, 7% decoding and 6% encryption. In the testbed, the allocator and wake-ups between workers took 11% each.

The changes' own figures are from two profiles each, beside compilers, and are near the noise:

| Change | Gain |
|---|---|
| The node encodes a response from undecoded fields, where it decoded each message twice | None measurable: 8,611 and 8,728 samples against 8,427 and 8,814. The cost is probably the first cache miss on each message |
| A live response ends at 192 KiB instead of 2 MiB | 6% of the node's gRPC time: 8,026 and 8,269 |
| A small response counts as stalled at once, and needs no timer | 2% of the gRPC time with 1,000 publishers, relative to the publishers' own time |
| A task that wakes itself keeps its turn | 4% more, by the same measure |
| The checker's causal past has a fixed width instead of varints; cursors allocate once | 9% of the subscribers' time: 4,819 and 4,908 against 5,259 and 5,448 |
| A delivered message's names share the response's buffer; the testbed's clients have single-threaded runtimes | The testbed took 0.90 cores instead of 1.18, in one run each |
| Not kept: Reno instead of BBR on client sockets, to avoid pacing timers | 7% of the gRPC time on loopback, but a distant client needs BBR |

All together, in three alternating runs of `sustained-4` on an idle machine: the testbed took 1.47, 1.24 and 1.25 cores instead of 1.71,
1.67 and 1.57. A node's gRPC threads took 0.35, 0.30 and 0.30 instead of 0.32, 0.34 and 0.32, which is no clear gain.

Not built: passing payloads to TLS without the copy into the response. h2 writes 64 slices at a time, which would take four times the
system calls. The client's four copies are in the read-ahead buffer's consumers (rustls twice, h2 and tonic), and take 14% of a subscriber's time.

## Idle latency

A trace of context switches shows no timer on a message's path. It is a chain of about 15 hand-overs between threads, each followed
by 0.1 to 0.6 ms of cold code on a busy machine. With the log on tmpfs, completion p50 was still 5.6 ms there. Latency also counts from the
intended send time, and the testbed's timer fires about 1 ms late.
