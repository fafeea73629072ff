# A large committee on saturated machines does not recover

Seen once, at c6bae398, on [400 machines of one core](../measurements/large-runs.md#400-machines-of-one-core). The fixes below work in the simulator and on one machine, but **the bug is open:**
at 9b12e291 [that run](../measurements/large-runs.md#the-release-candidate-on-256-and-400-machines) certified 41% of its messages.

With two nodes per firm and 5,000 messages a second, 38,198 of 273,378 messages were certified in 110 s. After a third of the nodes were killed, no node was current again,
so no chain was taken over. No subscriber received a wrong message.

To repeat it, run `scenarios/scale-1000.toml` with 400 nodes, 200 firms and 400 publishers, the kills below node 400, and the default intervals.

## Causes and fixes

| Cause | Fix |
|---|---|
| Ticks and rounds did not stretch with the interval between acks | They follow the committee's interval |
| A client that waits polls its node, which then probed all peers twice a second | That period grows by the *margin*: 8 times what the committee's interval exceeds 250 ms, in whole seconds |
| Every node was seconds behind the others, so none was current or took a sibling over | The periodic probes and the thresholds of C1 grow by the margin too |
| Every node lagged and confirmed in bursts, so each looked cut off to its producers | A producer leaves a node that responds only for a sibling without a lag, and stays while both lag. Its failover timeout is at least twice its last receipt time |

## Measurements

`scale_collapse --nodes 192 --rate 1000 --skew 0.5 --cores 0.12 --spread 0.2 --polling-clients --seconds 36 --silent-count 63 --fault-start 22 --drain-seconds 4`, one seed. Both sides have the first fix.
Its clients poll and do not move, and its firms have no siblings.

| | Without the margin | With it |
|---|---|---|
| The median node's lag at 19 s; at 34 s | 18.3 s; 26.2 s | 3.7 s; 3.9 s |
| Nodes that are not current, of 129, in every third second from 7 s on | 129 | 0 |
| Incomplete messages | 15,116 | 0 |

So the clients' probes collapse such a committee even if no producer moves.

`experiments/ownership/long-intervals.toml` has real nodes and clients, with intervals of 1 s. Three of its 12 nodes are killed at 30 s. One run each, side by side:

| | de926719 | 9b12e291 |
|---|---|---|
| Completion p50; p99 before the kills | 7.4 s; 64.2 s | 3.6 s; 13.7 s |
| The same after them | 3.6 s; 39.4 s | 2.8 s; 18.4 s |
| Failovers, of which 30 are needed | 454 | 207 |
| Producers that gave up | 6 | 0 |

## What remains

A second run had 259 failovers. All but 57 of its attempts ended in its first 25 s, while the producers had seen no receipt and their timeouts had not grown. Most began with takeovers of living nodes: the 500 ms of
silence (O5) grow with the committee's size and not with its interval, so a small committee with intervals of 1 s exceeds them. At 400 nodes they are 3.5 s. The 2 s that a publish waits for its token do not grow at all.
