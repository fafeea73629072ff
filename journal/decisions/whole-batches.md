# Whole batches to subscribers

## Problem

At the reference load the gRPC threads took 18% of a node, and its subscriber another 0.07 cores. The node decoded every message and
copied it into a response. A prototype that wrote batch bodies to a raw socket saved the node 16% and the subscriber 58% over a Unix
socket, and 9% and 35% over TLS. It had no filters, permissions or hiding of copies (D3).

## Options

| Option | Verdict |
|---|---|
| A second protocol beside gRPC, as in the prototype | Not built. Quotas, scheduling, keepalive and failover would exist twice |
| A new RPC | Not built. With a flag, one stream and one selection of messages serve both forms, and a new client still reads an old node |
| **A flag, and runs of stored messages** | Chosen. A response is a list of buffers, of which large runs are slices of the stored body |
| Whole bodies, with the ranges to hide | Rejected: a client would receive messages that it may not read, and the salt that protects them |
| TLS over the Unix socket | Served to any gRPC library. It keeps the encryption and its copies |
| The user ID as the only credential | Rejected: it would be a second list of permissions, without expiry or revocation |
| **The usual handshake, and then cleartext** | Chosen. A user ID inside TLS binds it to the socket ([bug](../bugs/cleartext_read_as_tls.md)) |

A run is shared only if it is at least half of its body, so a stalled subscriber retains at most twice its quota. An unfiltered batch
that fits needs no pass over its messages.

## Measurements

`clients/python/benchmarks/reading.py` on 4 shared cores, with the logs in memory. Cells are µs of CPU per message in the log, for
the node / the reader. The node's figure for a live read is that of its gRPC threads. The reader's includes the start of its process.

**2 KiB, live at 50,000/s, Rust;** three alternating runs at a load average of about 55. The first column's reader is the new client,
which decodes the old form as the old one did.

| Node of 5fc7d67 | Stored, TLS | Stored, Unix socket |
|---|---|---|
| 2.70, 2.82, 2.70 / 3.46, 3.30, 2.79 | 2.07, 1.87, 1.83 / 2.83, 2.99, 2.49 | 1.10, 1.19, 1.04 / 1.69, 1.78, 1.27 |

The Unix runs had the in-frame decoding that is described below. The reader's gain over TLS, about 13%, is far from the prototype's.

**All interfaces,** as medians of up to three runs at a load average of 110 to 190, where rates meant nothing. Some Unix cells
have fewer runs. `grpc` is the generated client without the flag, so it is the control. The first column again has the new Rust and
Python clients, and the old command line.

| Payload | Case | Reader | Node of 5fc7d67 | TLS | Unix socket |
|---|---|---|---|---|---|
| 100 B | live | rust | 0.68 / 0.94 | 0.55 / 0.81 | 0.49 / 0.67 |
| 100 B | replay | grpc | 0.99 / 0.68 | 0.98 / 0.60 | 0.93 / 0.49 |
| 100 B | replay | rust | 0.41 / 0.66 | 0.28 / 0.53 | 0.21 / 0.51 |
| 100 B | replay | python | 0.42 / 2.0 | 0.33 / 1.8 | 0.29 / 1.9 |
| 100 B | replay | cli | 0.96 / 1.8 | 0.84 / 1.5 | 0.84 / 1.8 |
| 100 B | filter | grpc | 0.32 / 0.10 | 0.29 / 0.09 | 0.32 / 0.09 |
| 100 B | filter | rust | 0.24 / 0.11 | 0.24 / 0.10 | 0.25 / 0.10 |
| 100 B | filter | python | 0.26 / 0.40 | 0.24 / 0.37 | 0.25 / 0.37 |
| 100 B | filter | cli | 0.33 / 0.25 | 0.31 / 0.23 | 0.31 / 0.27 |
| 2,048 B | live | rust | 2.6 / 3.1 | 1.9 / 3.0 | 1.1 / 2.5 |
| 2,048 B | replay | grpc | 5.2 / 2.8 | 5.1 / 3.9 | 4.1 / 1.9 |
| 2,048 B | replay | rust | 3.0 / 3.0 | 2.2 / 3.1 | 1.9 / 2.4 |
| 2,048 B | replay | python | 3.2 / 6.0 | 2.6 / 6.0 | 1.9 / 4.7 |
| 2,048 B | replay | cli | 5.1 / 7.7 | 4.9 / 8.4 | 4.1 / 7.0 |
| 2,048 B | filter | grpc | 1.6 / 0.50 | 1.7 / 0.53 | 1.5 / 0.38 |
| 2,048 B | filter | rust | 1.4 / 0.48 | 1.4 / 0.48 | 1.5 / 0.40 |
| 2,048 B | filter | python | 1.5 / 1.3 | 1.4 / 1.3 | 1.4 / 1.4 |
| 2,048 B | filter | cli | 1.9 / 1.1 | 1.4 / 1.2 | 1.8 / 1.0 |
| 1,048,576 B | live | rust | 1,015 / 1,338 | 779 / 1,390 | 415 / 1,136 |
| 1,048,576 B | replay | grpc | 1,876 / 1,238 | 1,956 / 1,241 | 1,361 / 549 |
| 1,048,576 B | replay | rust | 1,368 / 1,449 | 1,418 / 1,320 | 714 / 560 |
| 1,048,576 B | replay | python | 1,605 / 1,796 | 1,249 / 1,592 | 837 / 1,313 |
| 1,048,576 B | replay | cli | 1,665 / 2,998 | 1,603 / 3,394 | 1,142 / 3,100 |
| 1,048,576 B | filter | grpc | 591 / 279 | 611 / 246 | 419 / 165 |
| 1,048,576 B | filter | rust | 578 / 223 | 590 / 223 | 436 / 175 |
| 1,048,576 B | filter | python | 559 / 598 | 593 / 636 | 415 / 462 |
| 1,048,576 B | filter | cli | 593 / 502 | 609 / 439 | 482 / 397 |

At a load average of 41, one run over TLS replayed 1,878,000, 302,000 and 770 messages a second to Rust, and the slowest other interface
reached 777,000, 212,000 and 545. No interface is far behind the others. What remains:

- Python and the command line take 2 to 3 times Rust's CPU, for objects and for JSON with base64.
- A filtered replay costs the node a read of the whole log, whatever the form.
- glibc returns the reader's buffers to the kernel. With `MALLOC_TRIM_THRESHOLD_` raised, its system time fell from 0.25 to 0.13 s for 200,000 messages.
- aws-lc's jitter entropy took about 7% of a reader of 200,000 messages, all at its start.

## What failed: decoding in the HTTP/2 frames

Copies were 25% of a reader's profile, and page faults 7%. I replaced tonic's stream by one that keeps each frame's buffer, and raised the
frame size to 4 MiB (commit `0bfcf21`, since reverted). I landed it on the strength of that profile, which was a mistake.
Seconds of CPU for 200,000 messages, as the range of four runs:

| | tonic | In the frames |
|---|---|---|
| TLS | 0.48 to 0.60 | 0.57 to 0.83 |
| TLS, without trimming | 0.43 to 0.55 | 0.42 to 0.52 |
| Unix socket | 0.28 to 0.33 | 0.21 to 0.48 |
| Unix socket, without trimming | 0.25 to 0.31 | 0.19 to 0.22 |

It gains only on the socket with a tuned allocator. With glibc's defaults, the larger buffers cost more system time than the copy saved.
