# Producers leave a node that is behind

## Problem

On [64 machines](../measurements/reference-runs.md), publishers stayed on a starved node for 40 s while its sibling was idle. There were two causes:

- Each receipt restarted the failover timeout, however late it was.
- A producer did not leave while its first message had a dependency that its client had not read itself, so that the node could still refuse that by name. Nearly every message of the
  testbed has such an `after`. I found this only after fixing the first cause: a node 11 s behind, with a stalled disk, still lost no producer.

## Options

| Option | Result |
|---|---|
| The node transfers its tokens and refuses | Rejected by reasoning. A client that can reach only that node would be refused for as long as it lags. |
| Leave after late receipts | Rejected by reasoning. If the committee is slow, all producers would move back and forth. |
| Compare the two nodes' cursors | Not needed. `lag_ms` in the status already says it. |
| **After late receipts, poll the node, and leave if only it is behind** | Built, in the Rust client and so in Python and the command line. |

A producer starts polling at a latency of 1 s. It leaves after a random 3 to 7 polls in a row with a lag of 1.25 s, if a sibling is ready and has less. Each such move in the last 30 s adds as many polls again.
The sibling then asks for the token (O3), so the move needs no takeover. A node that is behind lacks a dependency whether it exists or not, so that no longer keeps the producer. The cost is that a message with a
dependency that never exists can end with an unknown outcome instead of a refusal.

## Measurements

8 nodes of 4 firms in 8 emulated regions, 4,000 x 2 KiB per second, 40 publishers, on 4 cores of a machine with a load average of about 80. From 5 s on, each sync of the busiest node takes 0.7 s, which
made its commits take about 8 s. One run each; both have B12. Cells are the p99 in ms of completion, and of the receipt.

| | 5 to 13 s | 13 to 25 s | Failovers |
|---|---|---|---|
| Producers stay | 905; 13,980 | 3,483; 12,330 | 0 |
| They leave | 2,756; 5,273 | 711; 704 | 16, one per producer of that node |

The move itself delays the subscribers, whom B12 had shielded from that disk. With the node stopped for 92 of every 100 ms instead, the same cells were 975; 963 and 591; 612, with 16 failovers. The run to compare that with
was spoiled by other load.

Subscribers needed no change by reading: a node that is 3 s behind is not ready, and they leave it after 1 s more for a ready sibling. One that stays less than 3 s behind keeps them.

## The slow tail of `producer-failover.toml`

One run at a load average of 78 passed, with a receipt p99 of 4.8 s. From 46 s to the end, each second's p99 stayed at 10 to 17 s, also while all nodes were current. The likely cause is the scenario: its 12
short-lived publishers send 2% of the messages, each only after the previous receipt. That is 2.5 a second at a receipt time of about 0.4 s, so the backlog of a fault never drains, and counts from the intended time.
