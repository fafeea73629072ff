# Client backpressure

## Problem

Every limit was per stream or per connection. Multiplied by 4,096 connections, none bounded a node:

| Buffer | Old limit |
|---|---|
| Unread requests inside HTTP/2 | 64 MiB per connection |
| tonic's encode and decode buffers, which keep the size of a stream's largest message | 4 MiB per stream |
| A stalled subscriber's responses, and the batches that they refer to | Several MiB per stream |
| Receipts that a client does not read | Those of 32 MiB of messages per stream |

The only shared limit, 64 MiB of queued publishes, was first come, first served. Two streams that waited for a dependency
filled it for everyone. It refused a request after hashing it, and the client then resent its window 100 ms later.

## Options for unread requests

| Option | Why not |
|---|---|
| Smaller windows | 96 MiB over 4,096 connections is 24 KiB each: 1.2 MB/s at 20 ms |
| Windows that grow from a pool | HTTP/2 cannot take back a connection's credit, so idle connections keep the pool |
| Stop reading the socket | It also stops PINGs, window updates and the connection's other streams |
| Close the largest connection, as Redis does | Outcomes become unknown instead of refused |
| Always read, and refuse any excess | Clients lose flow control, and ordinary saturation becomes retries |

These were rejected by reasoning, not built.

## Decision

The node takes each request out of HTTP/2 as it arrives, charges its declared length to a quota, and returns the credit
only when the call reads it. Flow control handles ordinary saturation, and the quota turns overcommitted windows into a typed
refusal that costs no decoding or hashing. hyper returns credit as soon as data is taken, so calls run on h2 directly.

Shares are the dynamic thresholds of shared-buffer switches: a request fits while the usages of the call, its client and the
node sum to at most the capacity. That needs no count of active clients and no queue of waiters. Fixed shares would have
to be 1/4,096 of the quota to be safe, and one connection has to carry the full load.

Responses are different: the node chooses when to build one, so it waits for memory instead of refusing. A subscription
builds no more than the client's window has room for. A response that is unsent after 250 ms moves to a separate quota or is
reset. The first design reset stalled calls whenever the pool was empty, but a dozen healthy subscribers empty it for moments.

A paused stream was at first refused after 3 s without a receipt. On a saturated machine that turned slow progress into
retries, so it is now refused only when the node is not ready.

## Measurement

Four nodes, 32 publishers and 500 MB offered at 100 MB/s, with two nodes paused for 30 s: the peak RSS of any node was 303 MiB,
publishers got 45 `OVERLOADED` and 18 `NO_QUORUM` refusals, and all 250,000 messages completed. This was one run, still with the
3 s rule, on a machine too busy for its timings to mean anything.

## What it does not do

A light client's message enters the next batch, but that batch follows up to 28 MiB of the flooder's in the same chain. A
window that adapts to the measured delay would shorten that. It was not built: it would also shrink when a region
fails and latency rises, which is when the window is needed.

## Reads that do not return

A call reserved the largest response, 2 MiB, before it read the store. That assumed that a read takes milliseconds. With an
archive that never answers, 8 replays held a client's 16 MiB and 24 the node's 48 MiB, and receipts and `status` waited behind
them. Retried publishes, certificates and `CommitCursor` on a stalled disk held it in the same way. A cancelled call left its
thread behind, so retries also took all 32 permits of the object store, and uploads failed.

| Option | Verdict |
|---|---|
| Release the reservation after 250 ms, as for a stalled response | Each round of retries still delays receipts, by 250 ms for every 8 reads |
| A separate quota for small responses | Live subscribers and replays from the log still wait |
| Ask whether the data is archived before reading | The floor moves between the question and the read, and a retry's comparison cannot know |
| Read without the archive first, and repeat under another quota | Chosen. Its cost is one failed look-up per archived response |

A read now holds only a permit of the device that it waits for, and its thread owns that permit. The response is reserved
afterwards, at its real size. The limit moved from the object store to its callers (24 for clients, 64 for peers), so the
uploader competes with nobody. The object store has its own runtime, because each timed-out call to a stalled directory keeps a
blocking thread, and those would have filled the pool that reads the log.

The test replaces a directory's parts with FIFOs. The older test with a server that never answers had failed once without a
saved log. It passed 96 of 96 runs on the unchanged code, eight at a time on four overloaded cores, so the cause is unknown.
A second search passed 40 of 40 runs at a load average near 60 on 8 cores, and found no cause either.
