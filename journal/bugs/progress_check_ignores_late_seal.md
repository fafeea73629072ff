# `progress_check_ignores_late_seal`: the simulator waited for a batch that a seal had dropped

Found by simulator seeds 627 and 775 at 71e25a9b.

## How it showed

Seed 775: `P1, P5: node 0 has delivered [57, 71, 58, 16, 5] of [34, 44, 33, 17, 5], 600s after the last fault`

## Cause

1. Node 3 was removed, and an operator proposed to seal its chain at height 16.
2. At 7.5 s a sibling's empty handover, 3/17, got a quorum. No node delivered or showed it, as M9 requires once a seal is approved.
3. After the fault phase, the progress check fixed its target at the certified heights, which included 3/17.
4. The seal was decided at 36 s, and every node dropped that batch. The check applied only the seals that preceded its target.

The nodes were right: P1 and P5 cover what an honest node has shown, not every batch with a quorum.

## Fix

Each poll lowers the target of a sealed chain to the seal's end, but not below what an honest node has shown to a client.
That uses no random draw, so seed 775 repeats the same run, which now ends after the seal.
