# Confirmation: the ready round

## Problem

A node showed a delivery as soon as its own disk had the certificate. Votes are not repeated after an announcement or evidence, so
that disk could be the only way to the message. Model testers found six ways to lose or reorder one:
[announcement_voids_receipt](../bugs/announcement_voids_receipt.md), [evidence_voids_receipt](../bugs/evidence_voids_receipt.md),
[orphaned_message](../bugs/orphaned_message.md), [old_disk_loses_receipt](../bugs/old_disk_loses_receipt.md),
[second_content_after_disk_loss](../bugs/second_content_after_disk_loss.md) and
[causal_order_after_disk_loss](../bugs/causal_order_after_disk_loss.md).

## Decision

Rule B9: clients learn of a delivery once q nodes have reported it in their acks. The q holders and the q reporters of a recovery
share more than f nodes, and S4 delivers what the reporters have delivered.

| Question | Choice | Reason |
|---|---|---|
| What waits | Only what clients see | Delaying the delivery itself lengthens the window, and catch-up would need a second proof. |
| How many reports | q, this node's included | With 2f or fewer, a recovery can miss every honest holder. f+1 may be f liars and the lost disk. |
| Which reports | Acks that satisfy B8 | A signer can report, lose its disk, and recover from peers that have not delivered yet. Those peers' reports name its new incarnation, which excludes the old ack. A header's dependencies name no incarnations, so they do not count. |
| Order | That of the log | Subscriptions and the links of D3 follow it. After a restart, the unconfirmed rest is confirmed as a whole. |
| Restart | A record, synced before anything is shown | The node then serves the same without a quorum. |
| Earlier releases | A log without such a record is confirmed whole | They had shown all of it. The first new delivery follows a record of that position. |
| Lost reports | A direct request after two stall timeouts | An idle node repeats its ack only every 5 s, and through the same relay. |
| Current (C1) | Only once the target is confirmed | An idle timeout would otherwise hide a delivered message. |

S4 waited for the reported deliveries on every chain but the node's own. It now includes that one, or successive disk losses could
use up the holders of a closed chain.

A liar that reports to one node only lets that node show a message early. At least q-f honest nodes hold it then, and the others fetch
it (R2). Liars that report nothing are like silent nodes.

Settling (S5) stays. It protects what earlier releases have shown, and a node's own undelivered batches.

## Cost

One network delay and one sync, a record per confirming commit, and a second ack per message while the cluster is idle. Under load the
reports ride on the next ack. A node with an empty disk shows nothing until q-1 peers that are not recovering report.

Simulated p99 of completion in ms, before and after, one seed each:

| Test | Before | After |
|---|---|---|
| `wide_area`, 12 nodes in 4 regions, longest one-way delay 164 ms: tenfold load | 339 | 486 |
| 1% loss with parity; without | 340; 577 | 487; 794 |
| Two regions cut off from each other | 345 | 501 |
| One node with a tenth of the bandwidth; of the disk speed | 343; 344 | 491; 494 |
| f silent nodes; with 0.1% loss | 394; 356 | 656; 657 |
| f selective liars | 355 | 638 |
| `starvation`, 10 nodes in 2 regions, 40 ms one way and intervals of 20 ms: no queue | 130 | 212 |
| The worst second of a starved node; of a liar's flood | 511; 568 | 696; 755 |

With f silent nodes the cost is nearly two delays. Every honest node must then report, and a message also waits for the deliveries
before it in the log.

The limits of `wide_area` rose by 155 ms, and those of `starvation` by 80 ms, or 185 ms for the worst second. The goals in `scenarios`
did not change.

## Measured on one machine

7fc9b6a against 82749e8, which has all fixes up to there, alternating on 8 cores of a quiet AMD EPYC machine. Each cell has the three runs.

| Scenario | 7fc9b6a | 82749e8 |
|---|---|---|
| `idle-latency`, completion p50 in ms | 5.4; 5.4; 5.6 | 7.2; 6.8; 6.8 |
| Its p99 | 7.8; 7.4; 7.5 | 12.2; 11.9; 12.7 |
| `local-throughput`, messages/s | 69,945; 116,808; 89,778 | 101,979; 105,094; 104,705 |

The throughput is within the earlier range.
