# What separates completion from the propagation floor

## Method

`relay_latency --nodes 32 --adaptive-intervals --seconds 11 --hot-payload-bytes 2000`, seed 1, the messages after 7 s, one run per row.
[`experiments/report-latency`](../../experiments/report-latency) has the variants, and a script that follows each message back from its last
node: to the last needed report, to that reporter's last needed vote, and to the sender. Syncs take up to 2 ms, and computation no time.
Repeating the base row with other random draws moved its p99 by 1 ms, and single regions' by up to 12 ms.

## The critical path

Mean ms on that path, for the sender that sets the p99. Waits include their sync.

| Rule | Sender | Batch | Vote | Report | Three relays | Last commit | Propagation | p50; p99 | Last voters; reporters |
|---|---|---|---|---|---|---|---|---|---|
| `q` reports | Sydney | 6 | 9 | 17 | 11 | 11 | 370 | 423; 448 | London, Frankfurt; Tokyo |
| `f+2` reports | São Paulo | 6 | 19 | **41** | 18 | 6 | 267 | 358; 381 | Tokyo, Frankfurt; Oregon, Virginia |

With `q` reports, no wait dominates. With `f+2`, the critical reports come from the central regions, which [pacing](pacing.md) had given
intervals of up to 51 ms because they had time to spare.

## Variants

Each row differs from the first alone. Rates are per node and second.

| Variant | `q` reports: p50; p99 | `f+2` reports: p50; p99 | Acks | Commits |
|---|---|---|---|---|
| Base | 400; 441 | 341; 376 | 28 | 85 |
| **Central nodes do not extend their intervals** | 397; 444 | **321; 352** | 33 | 98 |
| They extend only the batch interval | 408; 443 | 331; 362 | 33 | 88 |
| Nodes that are neither central nor remote ack twice as often | 397; 427 | 334; 366 | 39 | 74 |
| Remote nodes commit at once | 391; 433 | 335; 369 | 28 | 179, and 497 there |
| All nodes commit at once | 392; 431 | 334; 368 | 28 | 422 to 436 |
| Relays write at once | 397; 435 | 330; 363 | 28 | 85 |
| Intervals of 20 ms instead of 30 | 377; 418 | 313; 340 | 41 | 118 |

## Decision

The extension is deleted. It is the largest gain per ack, and removes a mechanism. The test that expected fewer acks after the exchange of
round trips now expects a lower tail with no more acks. It had failed since confirmations follow the causal order.

I had expected that a separate ack for reports would gain most. The report waits for half an interval, like the vote, and sending it at once would
double the signatures. Committing at once gains 7 to 10 ms for five times the syncs. Neither is used.

## What remains

The floor is 275 ms, and the p99 is 352. The rest consists of three waits for an interval, three relays and one commit, of which none exceeds 20 ms on
average. Shorter intervals would gain the most, and cost the CPU that the slowest machines lack.
