# Baseline

Commit `56f7b0e99748792c60c71131423da6b11066343d`, tagged `baseline`, is the first version that runs
the main job end to end. Later versions are timed against it, alternately and on one machine:

```sh
cargo build --release
target/release/rivenhall-testbed run scenarios/local-throughput.toml
```

| Machine | Messages/s, three runs | Node CPU per message and node |
|---|---|---|
| 8 AMD EPYC cores | 68,600, 66,400, 63,700 | 19.1, 18.5, 20.1 µs |
| 8 cores of a 32-core AMD EPYC machine | 85,600, 91,000, 102,700 | 14.0, 13.7, 11.6 µs |

Machines differ by more than most changes will, so only alternating runs compare.

## Where its time goes

On the first machine, the throughput is at the disk's limit for growing files, 563 MB/s over four
nodes. A two-second profile of the whole machine during that scenario:

| Share | Function |
|---|---|
| 20% | The kernel initializing fresh pages |
| 14% | BLAKE3, one message at a time; this includes the testbed's payload generator |
| 8% | `memmove` |
| 5% | `malloc` and `free` |

## On separate machines

One run, of commit `99a50dc`: 7 nodes of 4 firms on 2-core machines in two sites, with an 80 ms round
trip and 0.1% loss between them. An eighth machine published 5,000 x 2 KB messages/s for 60 s through
`rivenhall publish`. One node lost power, two were partitioned for 10 s, and then all seven lost power
together, twice. All 300,000 messages got receipts, and every node showed each of them once, in
producer order and with the right payload. Failover had certified 969 second copies.
