# `margin_differs_between_nodes`: one node's margin makes readiness wrong

Found by a model that reviewed the [margin of C1](saturated_committee_stalls.md). That design assumed one margin at all nodes, but each node estimates its own.
Up to 64 nodes it is zero, unless `protocol.ack_interval` is at least 375 ms.

## A healthy node became stale (fixed)

One of four nodes had `ack_interval = "1s"`, and another was down. The slow node answered deferred probes at its own period of 8 s, and its peers' proofs expire after 5 s.

A node now answers at once if the peer's deferred requests are less than two thirds of its own period apart. `c1_peer_with_a_long_ack_interval_makes_no_node_stale` failed before.

## A starved node stays current without input (open)

A starved node of 128 stays current for 14.9 s after its input has ended. The promise is 6 s. Without acks, nothing limits the node's own stretch, which then counts as the committee's interval.
`c1_starved_node_without_input_does_not_extend_its_thresholds` is expected to fail. No number or receipt depends on this, since those need a newer probe (O8).

Two fixes passed that test, and neither was kept. At the start of a saturation, no node hears a quorum for seconds, so each looks cut off to itself.
Ignoring periods without acks was not built: at an interval above twice the period of the measurement, the median node's count is always zero.

## Measurements

The `scale_collapse` run of [the margin](saturated_committee_stalls.md#measurements), one seed each, so small differences may be chance:

| Variant | Seconds in which most nodes are stale | p99 at the last node | Incomplete messages |
|---|---|---|---|
| Before | 0 | 8.6 s | 0 |
| A node with a margin answers every probe at once | 0 | 10.2 s | 9 |
| The same, and only a new confirmation raises the margin | 9 | 14.8 s | 5 |
| The same, and instead a longer interval counts once `q-1` voters have acked after its measurement | 9 | 17.6 s | 25 |
| **Only a peer with a much shorter period gets its answer at once** | 0 | 10.1 s | 0 |
