# `moving_floor_blocks_rejoin`: a rejoining node that is still abandoned blocks a seal, without a warning (open)

Found by simulator seed 901663 at e0fb85ac: "P1, P5: node 0 has delivered [1192, 1192, 1, 3, 13] of [10, 11, 0, 4, 13], 600s after the last fault".

**Cause.** Nodes 0 to 3 are siblings. Every node abandons node 2, and node 3 is removed. These waits then form a cycle:

1. A seal of chain 3 at height 3 is approved. It stops the delivery of the certified height 4, and every takeover of that chain (M9).
2. The seal waits for voter 2, which is still in epoch 0. That node needs a snapshot, and restarts with `--rejoin` at 11 s.
3. The peers still abandon it, so their floors follow their deliveries, with a replay retention of 9 ms. They attest nothing below their floors.
   Every transfer is overtaken: the last one starts at 526.5 s, and node 0's floor has passed it at 526.85 s, with the second chunk unattested.
4. Nodes 0 and 1 each send two empty batches a second, which keeps the floors moving. Their producers get no token. The timing matches O3's repeated
   requests, but the trace does not show a batch's token entries.

The first guess, a livelock of takeovers between the siblings, was wrong: chains 0 and 1 stay in one incarnation from 8.5 s on.

The [manual](../../docs/operations/retention.md#when-a-node-is-full) has the peers reinstate the node *before* the restart, which stops their floors. The simulator's
operator (`clients/rejoin.rs`) reinstates only *after* the skip, which usually succeeds because the floors stop when the producers finish.

The product has two faults of its own:

- Node 2's status has no warning after 590 s without a snapshot. `RejoinNeeded` is suppressed by `--rejoin`, and its text omits the reinstatement.
- The stall timeout of a transfer doubles without a limit, also if the position is already below the peers' floors. There are only nine transfers in 590 s.
  After a late reinstatement, the node can wait about as long again as it has already.

**Proposed fix.**

- [`overdue-reinstatement.patch`](../../experiments/overdue-reinstatement.patch) has the operator reinstate 60 s after the last fault. The peers do so at 64.0 s,
  node 2 skips at 77.9 s, the seal is decided at 78.2 s, and the seed passes. So do seeds 0 to 999 and the regressions.
  It changes the workload of a failing test, so it needs an independent review first.
- Not built: a warning that names `retention reinstate` once transfers have been overtaken repeatedly. The simulator's operator should then act on that warning instead of a timeout.
- Not built: restart a transfer without backoff once `f+1` offers have floors beyond its position. Check first that liars cannot use this to keep a slow transfer from ending.

**Test.** None but the seed, at that commit.
