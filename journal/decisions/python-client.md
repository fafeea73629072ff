# Python client

The package must have the Rust client's retry, failover and outcomes, carry 50,000 messages of 2 KB per second, and lose
nothing to Ctrl-C or a cancelled task.

## How Python waits

Only the last option was built. The others were rejected by reasoning.

| Option | Problem |
|---|---|
| A second client on `grpcio` | The rules for "refused" and "unknown" would exist twice |
| A Tokio task per call that completes an asyncio future | The task takes a message, and the future is cancelled before the loop sets its result. The message is lost, although the Rust call is cancel-safe. Tokio's threads also need the GIL |
| The blocking calls in `asyncio.to_thread` | The same loss, and a thread per wait |
| **Python polls the Rust future** | About 200 lines of our own |

The poll that takes a message runs in the task that returns it, with no `await` between. A waker only unparks a thread, or
appends a token to a queue whose socket the event loop watches. A coroutine that is always ready would starve the loop and
its own timeout, so it yields every 2 ms, before it polls.

No library can close one window: Python may raise `KeyboardInterrupt` between the return of a read and the assignment of its
result. So each message carries its own cursor, at one small allocation per message.

Forks showed a defect in the Rust client. Children inherit the state of `rand::rng()`, so two that created an unnamed
producer in one millisecond would get the same name, and equal messages would count as retries. Names now come from the
system's random source.

## Speed

The first version met the target ([figures](#throughput)), so nothing was tuned. CPU per 2 KiB message, of
all threads and with the benchmark's own loop:

| Interface | Publish and await the receipt | Receive and compare |
|---|---|---|
| Blocking | 11.9 to 13.4 µs | 5.1 to 5.7 µs |
| asyncio | 17.9 to 19.5 µs | 6.1 to 7.0 µs |

Publishing small messages is bound by the Python thread, at a quarter of the rate of `rivenhall publish`. A profile of the
blocking publisher at 100 B has no single hot spot. Of the process's samples, that thread has 20% in the interpreter, 16% in
the module, 9% in the kernel and 8% in libc. The `getpid` calls that detect a fork are 4.6%. A call that takes a list of
messages is the next step if an application needs more.

## Build time

maturin builds one package, so Cargo selects other features than for the workspace: of `syn`, `tower`, `hyper-util`,
`tokio-stream` and `sync_wrapper`. Through `syn`, that invalidates every crate that uses a procedural macro.

| Option | Result |
|---|---|
| An optional dependency on the node or the testbed, to get their features | `cargo tree` still differs in `rustix`, so the storage and node crates would compile again for nothing |
| Listing the missing features | Any new dependency silently outdates the list |
| **A `CARGO` wrapper that builds the workspace** | Only PyO3 and the module compile |

## Throughput

```sh
clients/python/benchmarks/throughput.py target/release/rivenhall
```

Messages per second of one process: the range of three runs. It shares an 8-core AMD EPYC virtual machine with 4 nodes, with
fsync, TLS and CPython 3.11. Payloads are random, every receipt is awaited, and every payload is read singly and compared.

| Payload | Interface | Publish | Replay | Publish and receive at once |
|---|---|---|---|---|
| 100 B | blocking | 122,000 to 124,000 | 503,000 to 603,000 | 95,000 to 98,000 |
| 100 B | asyncio | 84,000 to 86,000 | 266,000 to 410,000 | 61,000 to 74,000 |
| 2 KiB | blocking | 86,000 to 97,000 | 276,000 to 317,000 | 76,000 to 80,000 |
| 2 KiB | asyncio | 74,000 to 86,000 | 223,000 to 249,000 | 52,000 to 60,000 |
| 1 MiB | blocking | 249 to 381 | 907 to 1,148 | 368 to 470 |
| 1 MiB | asyncio | 253 to 342 | 851 to 1,082 | 278 to 389 |

## Calls that need not wait

A blocking `publish` built a restartable operation, with two copies of the publication, three boxes and a waker, even if the window had space. `malloc` and `free`
were a sixth of the profile. A call without options now tries the Rust client directly, and `wait` returns an outcome that `is_done` has seen.

The blocking publisher of `throughput.py` at 100 B, in three alternating runs without LTO, on 4 cores with the nodes at a load average of 74:

| | Messages/s | CPU per message, µs |
|---|---|---|
| Before | 60,300, 62,400, 61,600 | 10.4, 12.6, 11.9 |
| Now | 84,400, 88,600, 75,500 | 8.5, 8.2, 9.4 |

The asyncio interface is unchanged, because its operations also yield to other tasks. mimalloc was not tried, because the module has to survive a fork.
