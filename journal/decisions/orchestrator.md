# Running under an orchestrator

An orchestrator starts one command line on whatever volume it has, sends no signal when a secret changes, kills at a memory limit, and
routes only to ready pods. The node assumed an operator for each of these. Unless stated otherwise, the runs below had 3 cores of a
shared 32-core machine with a load average of 56 to 100, so their sizes and counts are usable and their times are not.

## First start

An empty directory is a first start or a lost disk. `node init` on a lost disk can fork the chain. Without it, more than `f` empty nodes
wait for each other's recovery forever. The options were argued, not model-checked:

| Option | It forks if | Other cost |
|---|---|---|
| `node init` in an init container whenever the volume is empty | One volume is replaced, and no responding peer holds the node's last statement | |
| An install hook, or a marker in the Kubernetes API | One firm reinstalls with the same keys, as after losing its cluster, and S2 reveals nothing | API credentials in the signing pod |
| Start fresh if no peer holds a statement of this node | Its last header has reached only a liar | A new rule in S2 |
| Initialize until an agreed time | A clock is wrong | Safety needs no clock elsewhere |
| Initialize if `q` nodes are empty | At 4 nodes: one lost disk, one liar and one node that has never started | |
| **Initialize if all nodes are empty** | Every honest node loses its disk | The first start waits for every node |

Nothing inside a committee can tell its first start from the loss of all disks, so the last is the best without outside state. It is a flag
and not the default, because any number of nodes may start on unmounted volumes and return intact. A committee file of a later epoch turns it off.

The replica is unchanged: the exchange ends in `format_store` or in the existing recovery. A second round is needed for progress only. With one,
the first node to finish would look like a running committee, and send the slower ones into recovery. A running node is recognized by the ALPN
protocol that it selects, so it needs no code for this. From the start of the processes until all were ready, with no recovery: 1.1 s at
4 nodes, 2.6 and 4.2 s at 16, and 15.9 s at 64.

Left open: a liar can send more than `f` nodes into recovery at the first start, as can a firm that uses `node init`, or the crash of more than `f`
nodes between the two rounds. The remedy is that of a skipped `node init`. A restored snapshot is not empty, and still needs `--restored`.

The first version read its files once, so a corrected address needed a restart. The wait now starts over when they change.

## Memory

Setting each limit from its own share of the total would need a dozen ratios. Watching the resident size and shedding load would react after
the allocation. Instead every limit that can shrink does so by one factor, the largest for which the sum fits. The floors come from what must
still pass: three ranges of 16 MiB in the catch-up window, and a request of 11 MiB in a third of each client quota. The sum at 4 nodes is 1,384 MiB
by default and 499 MiB at the floor. Above the default sum nothing grows, because the page cache uses that memory.

Peak resident size of the largest of 4 nodes, in MiB, with 2 KiB messages, in alternating testbed runs:

| Load | No limit | `memory_limit = "512MiB"` |
|---|---|---|
| 15,000/s; one node's syncs take 10 s for 9 s | 417, 415, 391 | 180, 185, 187 |
| 15,000/s; one node returns after 12 s | 303, 345, 321 | 247, 211, 247 |
| 100,000/s offered for 3 s | 374, 415, 377 | 239, 219, 215 |

A first version of the stall never ended it. That node released too slowly, the budgets of 1 GiB filled, and the run timed out, with 461 MiB and no limit.

On an otherwise idle 32-core machine, a46d6fb8 without a limit alternated with ba05d475 with one. Every run passed the testbed's checks:

| Load | Limit | Peak without, MiB | Peak with, MiB | Cost |
|---|---|---|---|---|
| 4 nodes, 300,000/s offered for 4 s | 512 MiB | 471, 489, 469 | 319, 311, 290 | None seen: 88, 210 and 200 thousand a second without; 223, 212 and 196 with |
| 4 nodes, 50,000/s; one node's syncs take 5 s for 4 s | 512 MiB | 481, 467, 483 | 249, 239, 234 | p99 rises from 2.5 s to 4.4 s, since that node holds fewer unsynced records |
| 16 nodes, 20,000/s; one returns after 9 s | 600 MiB | 473, 427, 449 | 259, 279, 263 | None seen |

These loads stay just below the limit without it too, so they show the reduction and no rescue. No run had hostile clients, 64 nodes or a real container limit.

Without the key, every limit has its earlier value. `local-throughput.toml` took 10.82, 11.07 and 9.82 us per message and node before, and 10.81, 10.74 and
11.02 after. Its throughput was 146, 132 and 159 thousand a second before, and 151, 130 and 97 after; the last run is unexplained.

## Threads

The standard library rounds a CPU quota down, so the node had started at least two workers for any quota. `num_cpus` rounds up. Workers, with
the quota's files mocked in a private mount namespace; the latency under a real quota was not measured:

| Quota in cores | 0.5 | 1 | 1.5 | 3.9 | 5.5 | 8 |
|---|---|---|---|---|---|---|
| Before | 2 | 2 | 2 | 2 | 2 | 4 |
| Now | 1 | 1 | 2 | 2 | 3 | 4 |

## Reloading

The node polls four files' inode, size and change time once a second, and reloads once two polls agree. A notification would have to watch every
directory on the path of a symbolic link. `node.toml` still needs a signal: a truncated one can be valid and lack a consumer, whose messages the node
would delete. A truncated `clients.toml` can be valid too, but only denies more; one of 0 bytes is refused.

Serial numbers stay the default for clients, because `any_serial` accepts a revoked certificate until it expires.

## Probes

A new endpoint for "serves subscribers" was the first plan. But a node serves them in every phase, without a quorum and when full, so that
endpoint would be `/livez`. The chart's Services ignore readiness instead, and `/readyz` only paces updates.

One StatefulSet per node would keep each key out of its siblings' pods, but an upgrade would restart all of them at once.

## Capacity

The command calls the code for the reserves, the thresholds, the shares, the window, the producer limit and the memory. Only the two growth rates are
formulas, since no node computes them. Messages of 2 KiB from four equal firms, until the first exceeded its share, with ranges of 256 KiB:

| Nodes | Holder | Rate | Budget | Predicted | Accepted | Ratio |
|---|---|---|---|---|---|---|
| 4 | Consumers | 5,000/s | 256 MiB | 92,862 | 94,941 | 1.02 |
| 16 | Consumers | 2,000/s | 96 MiB | 21,042 | 28,305 | 1.35 |
| 16 | An absent node | 4,000/s | 96 MiB | 71,270 | 108,106 | 1.52 |

The rates assume that every node sends a batch and an ack in every interval. Here only four nodes sent batches, and the machine was overloaded, which
probably explains the gap at 16 nodes. No run checked 64 nodes. The earlier table gave 1.7 TiB for a day at 64 nodes and 50,000/s, and left the firms'
shares to a separate formula. With them, it is 2.3 TiB.
