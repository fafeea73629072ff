# `moving_floor_blocks_rejoin`: a rejoining node that is still abandoned blocks a seal, without a warning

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

**Fix.** Only a reinstatement can end this. A peer could keep attesting one position, but it would still delete the batches above it, and it cannot hold them on
its own for a node that claims to be back, which may be a liar. So the node now asks for that, and stops backing off:

- Once `f+1` offers have floors beyond a transfer's position, its timeout is at most 30 s. A restart without any backoff was rejected: a slow transfer that
  some peers still attest would never end. Liars alone cannot trigger the limit, and a reinstatement stops the honest floors that do.
- After 30 s of such transfers, `status` names `retention reinstate`. The warning that asks for `--rejoin` names the reinstatement too.

**The proposed change of the simulator is rejected.** A model that had not written it checked it. It had the operator reinstate 60 s after the last fault, whatever the node reported.
That is less strict: it also passes without any warning, which was the product's fault, and it would hide any other cause that a reinstatement ends. The operator now reinstates early only
on that warning. This still changes the workload, because it used to wait for the skip, which nothing promises while the floors move.

**Test.** `g5_node_whose_transfers_are_overtaken_asks_for_its_reinstatement_and_then_rejoins` has real stores that delete at once, under load. It fails without the warning, and without the limit.
Seed 901663 reaches this state only at its commit.
