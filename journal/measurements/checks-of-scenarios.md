# The one-machine scenarios and the regression scripts on 0.2.0

A model tester who wrote none of the code ran each scenario once, unchanged, with `rivenhall-testbed run` and release binaries.
**No run showed a wrong order, wrong content or a duplicate.** Of 30 scenarios, 19 passed, 7 missed an expectation and 4 did not drain. A shortened soak has no verdict.

Builds and simulations shared the machine's 32 cores, so the latencies here are no measurement: [one-machine](one-machine.md) has those.
*Load* is the load average at a run's start and end. Up to three scenarios ran concurrently, and those at `36357255` also beside the regression scripts.
The rows up to `packet-loss` had 16 cores, and the others 8. An asterisk marks data on a tmpfs.

| Scenario | Commit | Load | Result | Cause |
|---|---|---|---|---|
| `idle-latency`, `byzantine-silent`, `producer-failover` | `9b12e291` | 59 to 74 | Passed | |
| `stalled-disk`, `lying-links`, `publisher-spike` | `9b12e291` | 56 to 83 | Passed | |
| `smoke` | `9b12e291` | 87, 88 | Passed | |
| `power-loss` | `9b12e291` | 88, 92 | Passed | |
| `disk-loss` | `9b12e291` | 92, 99 | Passed | |
| `byzantine` | `9b12e291` | 99, 117 | Passed | |
| `partition` | `9b12e291` | 117, 118 | Passed | |
| `reconfiguration` | `9b12e291` | 118, 125 | Passed | |
| `retention` | `9b12e291` | 125, 132 | Passed | |
| `slow-sync` | `9b12e291` | 83, 80 | Missed | p99 288 ms, against 250. `5fc7d67` missed too: 413 ms at load 82. In the last phase, which has no expectation, it was faster: 561 ms, against 1,210. |
| `slow-node` | `9b12e291` | 56, 66 | Missed | p99 717 ms with the slow disk, against 500. `5fc7d67` missed both phases: 566 and 647 ms at load 85. |
| `packet-loss` | `9b12e291` | 66, 80 | Missed | p99 526 and 612 ms, against 350 and 500. `5fc7d67` missed too: 1,438 and 1,223 ms at load 128. |
| `local-throughput`, `local-throughput-16` | `9b12e291` | 195 to 209 | Passed | |
| `absent-member` | `9b12e291` | 83, 209 | Missed | 42 `OVERLOADED` and 1 `RECOVERING`, where no refusal is allowed. The nodes got 1.5 cores together. |
| `filtered-subscriptions` | `9b12e291` | 193, 198 | Missed | p99 50 s, against 100 ms. Nodes and clients got 0.9 cores together. |
| `local-64`* | `9b12e291` | 83, 219 | Did not drain | 18,291 of 47,000 messages completed, with 0.04 cores per node. |
| `regions-32`* | `9b12e291` | 213, 186 | Did not drain | 58,338 of 81,000 completed, with 0.03 cores per node. |
| `local-128`* | `9b12e291` | 186, 237 | Did not drain | 3,116 of 3,200 completed, with 0.04 cores per node. |
| `local-publishers`* | `36357255` | 237, 71 | Did not drain | 680,850 of 681,000 completed; see below. p99 45 and 23 s, against 1.5. |
| `overload` | `36357255` | 205, 106 | Missed | 65% of the best throughput, against 90. Three nodes took 513 to 585 MiB, against 512. |
| `stall`* | `36357255` | 71, 61 | Missed | p99 4.6 s during the pause, against 1. The node was current 10 s after its return. |
| `quorum-loss`, `sustained-4`, `sustained-16`* | `36357255` | 71 to 101 | Passed | |
| `absent-member-archive`* | `36357255` | 59, 55 | Passed | |
| `soak`, cut to 5 minutes, on 4 cores | `9b12e291` | 123, 205 | No verdict | The tester's timeout ended it after 500 s. All seven chains had advanced in the last 11 s. |

- **Violations of a backlog.** The reports of `local-64` and `regions-32` count 465 and 24 violations. They are of P1 and P5: at `drain_timeout`, a subscriber had fewer
  messages than were certified, or than another subscriber. These runs do not show that the backlog would have drained.
- **`local-publishers`** ended with one of 2,500 publishers unfinished, after 59 failures with `TOO_OLD_TO_COMPARE`. Probably it repeated a message that the nodes had already
  [deleted](../../docs/operations/retention.md#deleted-messages): 25 messages were delivered without a receipt. The testbed retries after every failure, also after this final one.
- **Not compared with `5fc7d67`,** because the machine was needed: `absent-member`, `filtered-subscriptions`, `overload`, `stall` and the four that did not drain. A lack of CPU time is their
  probable cause, and `absent-member`, `filtered-subscriptions` and `regions-32` have results on a [quiet machine](one-machine.md). For the other five a regression is not excluded, least of all for the memory of `overload`.
- **Not run:** `reference*`, `scale-*` and `power-loss-hosts`, which need many machines.

## The regression scripts of earlier bugs

At `36357255`, 111 of 113 pass. They read the manual's pages through links with the former paths. Neither failure is new, or the product's:

| Script | Cause |
|---|---|
| [`conflicts_depend_on_collation`](../bugs/conflicts_depend_on_collation.md) | Its set-up needs two contents under one number, which can no longer exist. |
| [`altered_archive_index`](../bugs/altered_archive_index.md) | Its set-up assumes the former index format. A copy that keeps the index's trailer passes. |
