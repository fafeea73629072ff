# When a node is current

## Problem

Readiness meant "accepts publishes", and clients took it for "has every message". At 4ccb195:

- At 64 nodes, a node was ready 1.2 s after a restart and 60 s behind.
- An abandoned node with 10 of 130,010 messages was ready. `subscribe --idle-timeout` printed those 10 and exited 0. With an empty
  disk it printed nothing and exited 0, and `consumer list` said `current`.
- A node whose fsync hung stayed ready. Its lag was computed from the state in memory, which runs ahead of the disk, and its own
  batch "waited for acks" from peers that had never been sent it.

## Options

| Option | Verdict |
|---|---|
| A limit on the lag in batches | The batches in flight grow with the load and the distance, and one missing batch on an idle committee can be the payment that matters. |
| The monitor's lag in seconds | It counts from the node's own start, so it is 0 for a node that is a day behind. It also sums all chains: progress on one hides a stuck one. |
| A challenge to every peer, once a second | The only option that bounds the lag in real time. It adds two messages, and its responses queue behind batches, so under overload all nodes would turn stale together. Not built. |
| The `f+1`-th highest claim alone | The first design. At a start, the first `q-1` reports can be `f` liars that claim 0 and `f` honest peers, so the liars decide. |
| A timed check against the claims, with silent peers counted as ahead | Chosen: rule C1. One target of n heights, and no new message. |

## Details that mattered

- **Stale does not refuse publishes.** A firm with one node can still pay while it catches up, and no error in C1 can halt the
  committee. Clients move only when another node is ready.
- **The target must be able to fall.** With a fixed one, seeds 126, 239, 274 and 4412 of 342 left an honest node stale for ever. While
  an honest peer is silent, a liar's claim can be the target. Each tick now lowers it to what the newest reports allow.
- **Relayed acks.** A faulty relay can forward old acks of honest peers to a restarted node. They count only after the connection
  to their signer is 1 s old, by when its direct ack has normally arrived.
- **The disk's stall is a sum of ticks**, and not a difference of clock readings. Otherwise SIGSTOP would be blamed on the disk.
- **The flag is too weak for an idle timeout.** It tolerates up to 6 s, and the timeout may be 1 ms. So the status also has `lag_ms`,
  and the client waits for a check that began after the timeout. That adds two ticks, about 0.2 s.
- **A node that is catching up is never silent**, so failover after a second of silence never left it. The subscriber now polls
  the other nodes. Leaving on a timer instead would rotate for ever among nodes whose disks are full, which is when a consumer must read.

## Does it flap?

`/readyz` of every node was polled every 100 ms, in one run of each scenario on 8 cores of a busy machine.

| Scenario | Load | Changes from ready to not ready |
|---|---|---|
| `overload.toml`, 4 nodes | 300,000/s offered, 82,000/s completed, p99 22 s | 0 |
| `local-64.toml`, 21 nodes killed and restarted | p99 5.4 s | 0; the restarted nodes were ready 5.4 to 9.8 s after their ports opened |

## Limit

The bound is relative to reports that have arrived. A node whose incoming links all queue for seconds learns that late.
If silent and overclaiming peers together exceed `f`, a node calls itself stale although it may not be.
