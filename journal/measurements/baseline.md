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

## Commit `3fced27` against the baseline

Alternating runs, baseline first, on 8 cores of an otherwise idle 32-core AMD EPYC virtual machine without AVX-512 IFMA. Each
commit used its own testbed, and every run passed the check.

| Figure, in the order of the runs | Baseline | `3fced27` |
|---|---|---|
| `local-throughput`, messages/s | 63,465, 96,857, 72,853 | 102,800, 85,320, 117,544 |
| CPU per message and node, µs | 19.9, 12.4, 16.4 | 11.8, 14.5, 10.7 |
| Completion p99, ms | 762, 1,860, 2,968 | 573, 606, 443 |
| `local-throughput-16`, messages/s | 20,216, 31,525, 22,319 | 22,203, 27,097, 32,409 |
| CPU per message and node, µs | 17.9, 11.2, 16.1 | 19.6, 14.7, 12.8 |
| Completion p99, ms | 4,467, 3,294, 4,721 | 2,808, 2,187, 1,414 |
| `idle-latency`, receipt p50, ms | 5.37, 4.69, 4.75 | 5.06, 6.33, 4.99 |
| Completion p99, ms | 10.9, 14.7, 8.3 | 6.4, 8.8, 6.8 |
| Peak memory, MiB | 16, 16, 16 | 51, 51, 51 |
| Disk after the run: 4 KiB overwrite and `fdatasync`, p50 of 100, ms | 0.49, 0.73, 0.50 | 0.52, 0.75, 0.54 |
| 1 GiB appended with an `fdatasync` per 4 MiB, MB/s | 1,450, 1,016, 1,909 | 1,534, 931, 1,596 |

The median throughput is 41% higher on 4 nodes and 21% higher on 16. But one binary varied by a factor of 1.5 within minutes and the
ranges overlap, so only the 4-node median lies outside the baseline's range. The idle latency has not improved.

## Commit `6fe94f2` against the release `4ccb195`

The same method on another such machine, the release first. Every scenario passed the check.

| Figure, in the order of the runs | `4ccb195` | `6fe94f2` |
|---|---|---|
| `local-throughput`, messages/s | 90,717, 113,249, 114,164 | 137,763, 123,914, 111,341 |
| CPU per message and node, µs | 16.2, 11.1, 11.1 | 9.1, 10.1, 11.3 |
| Completion p99, ms | 968, 1,952, 1,879 | 360, 418, 482 |
| `local-throughput-16`, messages/s | 28,926, 32,827, 31,267 | 37,320, 31,889, 30,209 |
| CPU per message and node, µs | 15.3, 11.9, 12.3 | 11.4, 12.5, 12.7 |
| Completion p99, ms | 2,995, 2,906, 3,129 | 1,601, 1,945, 2,015 |
| `sustained-4`, completion p99, ms | 22.1, 23.4, 29.1 | 22.7, 24.2, 33.9 |
| CPU per message and node, µs | 19.5, 20.0, 21.2 | 18.3, 18.7, 19.8 |
| `publish --lines`, 100 B, thousands/s | 675, 596, 616 | 756, 677, 727 |
| Their replay | 931, 890, 855 | 894, 755, 815 |
| The same, with a filter that matches one | 6,049, 4,602, 6,062 | 4,657, 4,638, 3,768 |
| `publish --lines`, 2 KiB, thousands/s | 170, 178, 151 | 170, 157, 139 |
| Their replay | 279, 261, 260 | 299, 259, 244 |
| **`publish --lines`, 2 KiB, to 10 subscribers, thousands/s** | 63.7, 63.2, 48.8 | 33.8, 29.5, 29.9 |

The throughput ranges overlap. The clear gain is p99 at saturation. The filtered replay takes 0.2 s and is timed in steps of 50 ms,
so its difference is one step.

**The rate with 10 subscribers has halved**, at about the same CPU time per message. In a separate run of commit `25f804c`, the
[gRPC thread](../decisions/client-scheduling.md) ran for 5.97 of 6.41 s, 40% of that in the kernel, and no other thread of the node for more than
0.53 s. The release spread that work over its workers. This is not fixed. Several gRPC threads, each with a share of the
connections, have not been tried. One run of `3fced27` on the previous machine gave 40,357/s.

One run of `clients/python/benchmarks/throughput.py` at `6fe94f2`, in messages/s ([earlier runs](../decisions/python-client.md#throughput)):

| Payload | Interface | Publish | Replay | Publish and receive at once |
|---|---|---|---|---|
| 100 B | blocking | 140,960 | 671,810 | 102,621 |
| 100 B | asyncio | 93,142 | 343,408 | 64,289 |
| 2 KiB | blocking | 112,468 | 293,067 | 87,006 |
| 2 KiB | asyncio | 67,356 | 253,901 | 54,943 |
| 1 MiB | blocking | 360 | 637 | 304 |
| 1 MiB | asyncio | 341 | 855 | 347 |

## Commit `044a6a0` against the baseline

The same method, the baseline first. Every scenario passed the check. The host delayed the machine's cores by 15 s in total during
the first round of `044a6a0`, and by 26 s during the second of the baseline.

| Figure, in the order of the runs | Baseline | `044a6a0` |
|---|---|---|
| `local-throughput`, messages/s | 92,549, 62,837, 102,797 | 149,160, 113,377, 131,297 |
| CPU per message and node, µs | 14.4, 16.1, 11.7 | 8.5, 8.9, 9.6 |
| Completion p99, ms | 522, 2,879, 1,903 | 330, 419, 378 |
| `local-throughput-16`, messages/s | 28,342, 21,252, 31,739 | 33,748, 38,385, 34,735 |
| CPU per message and node, µs | 12.8, 15.8, 11.2 | 13.4, 10.5, 10.3 |
| Completion p99, ms | 3,059, 5,139, 2,896 | 1,774, 1,390, 1,862 |
| `sustained-4`, completion p99, ms | 100, 134, 45 | 94, 21, 76 |
| CPU per message and node, µs | 25.6, 22.3, 24.2 | 17.7, 16.8, 17.6 |
| `idle-latency`, receipt p50, ms | 4.49, 3.91, 4.50 | 4.20, 4.32, 4.15 |
| Disk: 4 KiB overwrite, ms | 0.14, 0.12, 0.13 | 0.15, 0.18, 0.15 |
| Disk: appends, MB/s | 1,994, 2,009, 1,324 | 2,009, 1,609, 1,398 |
| 2 KiB, 8 connections, thousands/s | | 125, 102, 128 |
| 2 KiB, 1 connection | | 140, 134, 147 |
| 100 B, 8 connections | | 559, 568, 690 |
| 1 MiB, 8 connections, messages/s | | 302, 309, 278 |
| 20,000/s on 8 connections, p99, ms | | 17, 21, 66 |
| The same on 1,000 connections | | 21, 23, 29 |
| `publish --lines`, 100 B, thousands/s | | 736, 761, 742 |
| Their replay | | 1,045, 1,045, 757 |
| `publish --lines`, 2 KiB | | 132, 179, 155 |
| Their replay | | 225, 341, 313 |
| The same lines to 10 subscribers | | 33.8, 60.2, 55.9 |

Both throughput ranges now lie above the baseline's. Two runs of `sustained-4` have three times the p99 of earlier series, and the
cause is unknown. The rates with 100 B and 1 MiB payloads are below the single run of `3fced27` on another machine (675,000 and 369).

In a profile of `local-throughput` at `702ff11`, a message cost each node 4.1 µs in the peers' tasks and the engine, 3.8 in gRPC, 1.6 in the log
and 0.6 in maintenance. The testbed took 16 µs for all four. That is 57 µs in all, and at 160,000 messages/s, 8 cores have 50.

One run of `clients/python/benchmarks/throughput.py --scale 0.5`, in messages/s:

| Payload | Interface | Publish | Replay | Publish and receive at once |
|---|---|---|---|---|
| 100 B | blocking | 156,211 | 807,582 | 139,475 |
| 100 B | asyncio | 107,945 | 394,827 | 76,547 |
| 2 KiB | blocking | 143,603 | 352,085 | 104,298 |
| 2 KiB | asyncio | 73,325 | 269,015 | 58,649 |
| 1 MiB | blocking | 352 | 821 | 361 |
| 1 MiB | asyncio | 337 | 794 | 382 |
