# Confirming in causal order

## Problem

[Confirmations](confirmation.md) followed the order of the log. A node delivers a nearby sender's batch early, but the last reports of
it come from far away. Every later delivery waited for those, whether or not it was related. On 64 machines, confirmation took 175 to
210 ms of every message ([where the time goes](../measurements/where-the-time-goes.md)).

Propagation alone, as the p99 of completion in ms at the reference load, without intervals or syncs. A fault is the median of 101
random placements, or the worst region.

| Rule | No fault | 1, 5, 10, 21 silent | Region down |
|---|---|---|---|
| `q` votes, without confirmation | 259 | 259, 259, 312, 328 | 312 |
| `q` reports, in log order | 434 | 434, 434, 503, 616 | 508 |
| **`q` reports, in causal order** | 368 | 368, 368, 382, 492 | 382 |
| `f+2` reports, in log order | 321 | 321, 365, 404, 494 | 404 |
| `f+2` reports, in causal order | 275 | 275, 330, 338, 374 | 338 |

## Decision

A batch waits for its reports and its *prerequisites*: its parent, dependencies, requirements and earlier linked copies. All of those
precede it in the log. So the confirmed set, in log order, is an order in which the node could have delivered.

| Question | Choice | Rejected |
|---|---|---|
| The record | The same cursor as before | An ordered list of batches. Only the set matters, so no format changes, and released logs are a special case. |
| The reader | Each read takes the confirmed cursor once, finds the first unread delivery within it, and scans the log from there | A second index in the order of the confirmations. Archives, bounded reads and index files would then have two orders. |
| A read's start | One search per chain that has something new | Remembering the first omitted delivery. One stuck batch would make every read scan all that follows it. |
| Dependencies | Compared once, at the delivery. Only the unconfirmed ones are kept. | Confirming them by implication, because honest reporters hold them too. That fails for a rule that excludes single chains. |
| Requirements | A map of the unconfirmed runs, per chain | Waiting for the required firm's chains. Every run requires its predecessor, so siblings would block each other. Trusting the dependencies: a liar omits them. |
| A restart, or a full queue | What is unconfirmed becomes one group, which goes first | Logging or reloading the prerequisites, to save one round trip per restart |
| Skips (G5) | A read from before a snapshot keeps the strict log order | A skip confirms its chain's earlier batches, but not their prerequisites. My first design missed that. |

A rule that shows a batch before its receipt needs a second cursor and a second instance of the queue, with another test of the reports.
The reader takes its limit from one function, and does not change.

A live stream and a later replay on the same node can now order concurrent messages differently, as two nodes always could.

## Simulated

`relay_latency --nodes 32 --adaptive-intervals --seconds 11 --hot-payload-bytes 2000`, seed 1, the messages after 7.5 s. Completion
in ms, by the sender's region.

| Sender | Floor | Log order: p50; p99 | Causal order: p50; p99 |
|---|---|---|---|
| Oregon | 300 | 426; 461 | 385; 420 |
| Virginia | 314 | 427; 463 | 383; 418 |
| London | 320 | 435; 468 | 390; 410 |
| Singapore | 321 | 449; 485 | 406; 441 |
| Frankfurt | 329 | 441; 471 | 398; 418 |
| Tokyo | 342 | 455; 480 | 407; 444 |
| São Paulo | 368 | 460; 485 | 416; 436 |
| Sydney | 368 | 463; 485 | 425; 446 |
| All | 368 | 446; 482 | **402; 441** |

The gain is 41 ms, where the floors differ by 66. The old floor takes the worst earlier batch, and batches leave only once per interval.

## On real processes

`scenarios/regions-32.toml` on an otherwise idle 32-core AMD EPYC virtual machine, with fsync and TLS. The variants alternated. Each cell has three runs
of the second phase, in ms. Log order is the same commit, with every earlier delivery as a prerequisite. The last row also has all other changes up to
that commit, among them overlapping commits and a new tally.

| Variant | Completion p50 | Completion p99 | Receipt p99 | Node CPU per message, µs |
|---|---|---|---|---|
| Log order | 474; 473; 736 | 523; 527; 1,851 | 506; 509; 1,671 | 86; 85; 76 |
| Causal order (ea485aa) | 500; 422; 518 | 952; 482; 1,173 | 876; 443; 1,084 | 98; 83; 82 |
| [Early showing](early-showing.md), and [equal intervals](report-latency.md) (f10bf22) | 356; 777; 892 | 427; 1,662; 1,382 | 438; 1,649; 1,312 | 100; 93; 86 |

Five of the nine runs, of all three variants, had stalls of a second with idle cores. All 32 nodes share one disk and write about 200 MB/s to it.
On a tmpfs, where a sync costs nothing, no run stalled:

| Variant | Completion p50 | Completion p99 | Median subscriber's p99 | Receipt p99 | Node CPU per message, µs |
|---|---|---|---|---|---|
| Log order | 464; 462; 464 | 507; 505; 509 | 477; 476; 479 | 492; 491; 492 | 74; 78; 73 |
| Causal order | 414; 413; 411 | 457; 457; 455 | 420; 418; 419 | 421; 421; 420 | 94; 85; 77 |
| Early showing, and equal intervals | 346; 344; 345 | **388; 388; 388** | 354; 352; 353 | 416; 415; 416 | 90; 83; 87 |

Causal order gains 50 ms by itself, and the rest 68 ms. The goal of 343 ms is missed by 45 ms, or by 84 ms in the one run on a disk without a stall.
[Intervals and relays](report-latency.md) take most of what exceeds the floor. Real processes are 36 ms slower than the simulator, which I have not broken down.

CPU time per message rose by about 15%. The last variant verifies 12% more signatures, and causal order was then measured with the tally that scanned each
chain's claims in every step. No profile separates these causes.
