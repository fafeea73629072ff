# Tokens and the upgrade's cut

[Takeovers](takeovers.md) are the first half of [ownership](ownership.md). `experiments/tokens.patch` starts the second half, O1 to O3. It
is not merged, and its header says what was checked. It adds about 750 lines and deletes 2,400, of which 970 are tests of D6.

## What the patch showed

- **A handover must not cost time per token.** A liar can sign two a second. Tokens with one owner and one source form a group, so a handover
  reassigns groups, and a merge moves the smaller one.
- **A token remembers the batch that assigned it** only until a delivered batch of its owner depends on that. Then its group merges.
- **The header marks a control batch,** because `is_opening` would otherwise match a batch of transfers.
- **The owner acts on a request before it is certified.** That saves delays, and a transfer is safe whoever asks for it.
- **Only the trigger's inputs change** in the takeover code: awaited owners replace awaited checks.

## Plan

1. **Snapshots (O9).** The owner table is per firm, while snapshots and skips are per chain. A snapshot needs one part per firm, at a position that
   is causally closed within that firm. Replay from it needs the content of control batches in `History`. Then let the simulator draw retention again.
2. **Repair the 15 failing tests,** and run the other crates' tests. Diagnose the simulator's slow seeds, whose liars keep announcing.
3. **O8.** A next number or a gap needs a fresh probe (C1). Then delete `NumberCheck`, `SlowFrame` and the rest of D6 and D7.
4. **A namespace per node** for unnamed producers. With the patch's single one, they move a token too.
5. **O9's expiry and quotas.** A recipient adopts the expiry time. Then D4's fingerprints and most of D3 go.
6. **The cut,** below.
7. **The trigger.** No lease expires any more, so each failover waits for the backoff, up to 4 s. Decide whether a disconnected owner has none.
   A graceful shutdown should transfer its tokens first.
8. **Tests.** A liar that hoards tokens or uses one that it has transferred, the trailing flag in the fuzzer's drafts, and a mutant per clause.

## The cut

This part is a plan only. Neither code nor the model has checked it.

1. The operators stop the publishers. Each node waits until it has delivered one position, with no batch pending.
2. Each node signs a statement of that position and of the first owners' digest. `q` equal statements are the cut's certificate. Unlike the design's
   procedure, that does not wait for a dead or lying node. A signer acks nothing above the cut in the old format, so nothing is certified there later.
   A certificate that a liar has hidden needs the reports and the coverage of S4, so the signers must first deliver what their peers have acked.
3. Each node stores a snapshot at the cut. A node that was absent, or recovers later, skips at least to it.
4. Each chain's first new batch is an opening. So S5 and B4 separate the formats, without a second mechanism.
5. Headers below the cut count as signed by their sender, also with bit 63 in their incarnation.
6. The incarnation gains an epoch above its round, so that a liar's announcement of the last round is not final.
