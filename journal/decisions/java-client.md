# Java client

Most member firms run Java, and had to rewrite the Rust client from pseudocode. The jar must have that client's retry, failover and
encryption, reach 80% of its throughput, and lose no publish to an interrupt, a close or a panic.

## Binding

Only the last option of each table was built. The others were rejected by reasoning.

| How Java calls Rust | Problem |
|---|---|
| A second client on grpc-java | The rules for "refused" and "unknown", and the envelope, would exist twice |
| The foreign function API | It is final only from Java 22 |
| JNI with pointers in `long` fields, and objects built by Rust | A close from another thread frees an object in use. Each field costs a JNI call |
| **JNI with numbered handles, and postcard in a byte array** | Java needs an encoder and a decoder, about 280 lines |

| How Java waits | Problem |
|---|---|
| Tokio's threads complete futures | A slow action on a future stalls all I/O |
| Java polls the Rust futures, as Python does | A handle per operation, and a thread to forward each wake-up |
| **The Java thread runs the future, and checks for an interrupt every 20 ms** | An interrupt takes that long. Look-ups block, as in Kafka's consumer |

The release profile aborts at a panic, which would end the JVM. Unwinding in all binaries would change the node for the sake of a client. So the
library has the profile `java`, and refuses to connect if it is built with `panic = "abort"`. The tests use the debug build, which links in 6 s from the Rust tests'
dependencies; the `java` profile took 104 s on a busy machine. The suite passed once with the `java` profile too.

A `Certificate` first held a handle that a `Cleaner` was to release. The garbage collector does not see native memory, so it now holds JSON.

## Speed

```sh
mvn -f clients/java package -Dmaven.test.skip && clients/java/benchmarks/compare-throughput
```

One client and 4 nodes share the given cores of an otherwise idle AMD EPYC virtual machine, with TLS, and with their data in memory, which makes the client
matter more. Payloads are random, every receipt is awaited and every payload is compared. A run publishes twice, of which the second round
counts, and replays three times, of which the median counts. The figures are messages per second as the median of six alternating runs,
and the median and range of the share of Rust's rate in the same run. The host was noisy: rates varied twofold between runs.

### First series: 16 cores, default heap

| Client | Publish, 100 B | Replay, 100 B | Publish, 2 KiB | Replay, 2 KiB |
|---|---|---|---|---|
| Rust with mimalloc, the reference | 901,000 | 4,044,000 | 247,000 | 490,000 |
| Rust with glibc's allocator | 60% (51 to 68) | 94% (81 to 106) | | |
| Java: one native call per publish, glibc's allocator | 29% (26 to 34) | 83% (68 to 95) | 62% (54 to 66) | 83% (62 to 91) |
| + mimalloc | 41% (37 to 44) | 95% (86 to 111) | | |
| + no empty lists in a plain publication, one volatile write per batch of receipts | 45% (32 to 58) | 90% (38 to 103) | 75% (57 to 82) | 76% (66 to 90) |

The guess was that one JNI call per message would be cheap enough. But the Rust client's publishing thread already takes 1.1 µs per message, and
Java's took 3.7 µs. glibc's allocator had about a fifth of the profile, since one thread allocates what two others free. mimalloc gains
the Rust client as much, so the reference has it too.

### Second series: a heap of 512 MB

As in Kafka, `publish` now appends to a buffer, and a sender thread hands up to 256 KiB to Rust in one call. That costs a second thread per producer, and a
thread switch in each publish's latency, which was not measured. `resume` must wait for that thread, or a message behind the failed one would take its number.
In the same step, responses began to reuse one Java array, and `Message.payload` stopped copying.

| Client, 16 cores | Publish, 100 B | Replay, 100 B | Publish, 2 KiB | Replay, 2 KiB |
|---|---|---|---|---|
| Rust | 765,000 | 3,593,000 | 189,000 | 335,000 |
| The last Java row above | 56% (33 to 61) | 97% (58 to 100) | | |
| + batches and the reused array | 105% (89 to 111) | 100% (80 to 111) | | |
| + `peek_messages`, which encodes messages without moving them (**final**) | 106% (96 to 115) | 104% (81 to 111) | 101% (87 to 135) | 98% (89 to 103) |
| Final, with the default heap | 104% (70 to 115) | 85% (60 to 111) | 101% (89 to 141) | 99% (46 to 119) |

| Client, 4 cores | Publish, 100 B | Replay, 100 B | Publish, 2 KiB | Replay, 2 KiB |
|---|---|---|---|---|
| Rust | 626,000 | 3,725,000 | 108,000 | 441,000 |
| Final | 92% (88 to 98) | 91% (83 to 115) | 102% (73 to 122) | 90% (88 to 101) |

The gain of `peek_messages` is within the noise. The default heap grows to several GB on this machine, and the page faults took over a quarter of
the reading thread's time. The Java process, with its start and its JIT compiler, uses 1.5 to 2 times the CPU time of the Rust one.

## Tests

Each of these mutants fails a test: `resume` without its wait, a subscriber that stays open after a panic, and a JDBC example that commits its
effects before its cursor. The `pom.xml` was run only offline, against Debian's artifacts.
