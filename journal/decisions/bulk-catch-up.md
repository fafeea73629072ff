# Bulk catch-up: numbered ranges in one window

## Problem

Repair has one request per chain outstanding, for at most 4 MiB. At 200 ms per response that is 21 MB/s, about the rate of the
busiest chain at the reference load, so a node whose whole region was down would never gain on it. Shards take two round trips per
2 MiB. The serving node also hashed each batch and verified each certificate again, which is as much work as the receiver's
(5 to 15 ms per range). These rates are calculated; only the [CPU costs](shards.md#cost-of-a-range) are measured.

## Options

| Option | Result |
|---|---|
| Several requests by height | Sizes are unknown, so responses leave holes, and a chain's reorder buffer holds only 2 MiB at 64 nodes. |
| Headers first, then bodies | Gives exact sizes and order, but a peer that holds a shard has no headers. |
| **Ranges by number** | Bounded size, verifiable alone in the connection's task, and the same request finds whole copies and shards. |

Acks report heights, not range numbers. Adding those would enlarge every ack, and a peer's hint would be an unproven target (R3).
So the number of closed ranges is extrapolated from the last range's length and the height that `f+1` peers report. A wrong guess
costs a denial, and ordinary repair continues meanwhile.

There is no "compacted" message. An empty response from a peer that reports the height as delivered starts one range download,
so a liar's "deleted" and an honest one take the same path.

## Scheduling

- The next range is the one with the lowest sum of dependencies, so little waits for another chain.
- A plain window deadlocks when all its ranges wait for a dependency. One more chain may start whenever nothing is in flight.
- A peer's cost is its peak response time, decaying, times its outstanding requests. Live repair's rule, the nearest peer that has
  room, would give the overflow to silent liars, and each such range blocks its chain for a timeout.
- A denial is the fastest response of all. It is penalized once the range proves that the peer had reported it as delivered.

## Not solved here

Senders keep sending live batches to a node that is too far behind to store them. To work off 30 s of 100 MB/s within 60 s it must
fetch 150 MB/s, and it receives and verifies 100 MB/s more for nothing. That belongs to the choice of a live source.
