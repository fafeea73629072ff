# Peer transport: bounded queues and few system calls

## Problem

A stalled or lying peer must cost bounded memory and must not delay the engine (R4). At 100 MB/s, a queue of encoded frames
for a peer that pauses for 30 s would hold 3 GB.

## Decisions

These were chosen by reasoning and are covered by tests; the alternatives were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a send queue holds | Log indexes, loaded when the socket is ready; overflow is dropped | Frames with a byte limit: any limit that covers one window (32 MiB) pins that much per stalled peer |
| Several queued acks | The newest replaces the queued one, and is exempt from the limit. An ack that the writer has taken is always sent. | Skipping at write time whenever a newer ack exists: a link whose queue never drains would never send one |
| Detecting silence | Count ping ticks without input, except while the reader waits for the engine | A read timeout: it fires after a local pause, and on a large frame over a slow link |
| Too many pending handshakes | Abort the oldest | Refuse the newest: 256 idle sockets would lock every member out |
| An invalid frame | Count it and close the connection | Skip the frame: the peer could spend a core on failing signature checks without even a handshake between them |

## Measured: a read buffer below TLS

rustls 0.23 grows its input buffer in steps of 4 KiB, so the guess was that a 64 KiB buffer between it and the socket would
remove 15 of 16 reads. `strace -f -c -e trace=recvfrom` on the test `late_node_catches_up_from_the_disks_of_restarted_peers`
(4 nodes on loopback, dev profile, 12 messages of 512 KiB), run alternately:

| | `recvfrom` calls in three runs |
|---|---|
| No buffer | 2,464; 2,472; 2,453 |
| 64 KiB buffer | 1,545; 1,546; 1,541 |

Both rows include the test's gRPC traffic, which the buffer does not affect. The difference is about 50 calls per MiB of the
18 MiB that peers must exchange, where the guess predicted 240: in a continuous stream rustls keeps its buffer at the size
of a whole record, so it already reads about 16 KiB at a time. The buffer stays, since it is one line. Its effect on CPU
time was not measured.

## Measured: one write per bundle

The writer copied small frames into a 64 KiB buffer, and rustls accepted 64 KiB per call. It now passes all waiting frames as
one vectored write of up to 512 KiB, and the read buffer has 256 KiB. `strace` of the peer sockets of 4 nodes on a shared
machine, for 30,000 messages of 2 KiB on one chain, in three alternating runs:

| Calls per MiB | Before | After |
|---|---|---|
| `writev` | 19.9, 20.4, 20.0 | 3.9, 4.6, 4.4 |
| `recvfrom` | 18.2, 18.4, 18.3 | 5.4, 6.0, 5.7 |

CPU time per message varied more between runs (17 to 22 µs) than between the versions; first touches of memory pages were
its largest part. The peers exchanged 180, 236 and 226 MiB before and 314, 237 and 259 MiB after, where 180 are needed. In
the one run that was split by link, the sender sent each batch once and receivers fetched the rest from each other.

## Heartbeats

A ping and a pong per second and direction were 126 writes a second for an idle node of 64, and 63 wake-ups of its engine.
Failure detection needs only input, so an end now sends a keepalive after 2 s without output, which nothing answers. Pings
back off to 16 s while the round trip is steady. By count, that leaves 35 writes and 4 wake-ups a second, and all
connections share one timer tick.

## One read buffer per thread

Each connection had a read buffer of 256 KiB, and I expected the 14 busy ones to evict everything else from the CPU's cache. A connection
now borrows one of 128 KiB while it has unread bytes. In `node_cost` at the reference load that gained no CPU time (525 and 523 ms per
second in the workers, side by side). It stays for its memory: peaks of 264 and 244 MiB fell to 250 and 223, and a large committee needs no
smaller buffers.

Decrypting into the batch's buffer was not built. rustls 0.23 copies each record even in its unbuffered interface, so it would take a record
layer of our own, with key updates. All copies together are 5% of the workers' time, and the costliest, the first write to the batch's
memory, would remain.
