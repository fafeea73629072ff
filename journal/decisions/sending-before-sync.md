# Sending a batch before its sync

## Problem

On 64 machines, the slowest 1% of batches came from starved senders whose own commit took 180 to 380 ms. In another set, the busiest sender's commits took 0.6 to
1.2 s for half a minute. Such a sender sets the p99 of every subscriber, whereas a slow voter or [subscriber's node](stalled-disk.md) no longer does.

B1 syncs a batch first only so that the sender never signs a second header for its slot. The signature is no vote: the sender's vote is in its ack.

## Options

| Option | Result |
|---|---|
| Sync the batch alone, in a small file | Rejected by reasoning. It is still a sync on a starved machine, and its dependencies may be lost. |
| Recover (S3) after each crash | Rejected. A power loss of all nodes would never end. |
| Send early under a lease of heights, renewed while commits are slow | Not built. The first stall is unprotected, and a restart's behavior would depend on the disk's history. |
| **Send early, and reopen the chain after each restart** | Built, as `protocol.send_before_sync`. Takeovers already have every step (O4, O6). |

## Safety argument

**No fork.** A record says that the process may send unsynced batches, and is durable before the first leaves. The next start finds it, and takes its incarnation
as used up to the highest height, as after a recovery. It is then not the writer, treats its chain like a sibling's, and announces a new incarnation. An opening still waits for its
sync, and no batch precedes its delivery. So the log always knows the incarnation of every batch that has left.

**P1 to P6.** The voters' rules do not change, and the sender's acks and reports still wait for the log. The opening covers `q` reports, so it keeps every batch that can be certified.
The confirmation model needs no change: its adversary already controls the writer, and may lose, keep or supersede any batch. A dropped batch has no receipt, and its retry is new.

**Dependencies become weaker claims.** An unsynced batch may depend on a delivery that the sender then loses.

- Nobody acks it without delivering that, and otherwise the opening drops it.
- G2 counted dependencies towards the `q` nodes that hold a range. It now counts only acks.
- Fetching and C1 still use them. A peer forgets a node's claims when that node's chain gets a new incarnation, as after a disk loss.

**S2** no longer reveals an old disk or a clone by a header of that incarnation. Acks still do.

The simulator turns the setting on in a third of its runs. With it on in all of them, 600 seeds had 71,000 unsynced batches and 3,200 such restarts, and no fork or
wrong answer. Five failed otherwise: three through an overflow in the pull planner, now fixed, one by its time limit on a busy machine, and one because a recovering node
never got a snapshot. Its peers, with budgets of 200 KB, deleted each position before they attested it.

## Measurements

One run each with the `simulation` profile, on 4 cores of a machine with a load average above 80, so the differences count and not the levels.

| Case | Off: completion p50; p99, ms | On |
|---|---|---|
| 4 nodes at 2,000/s, and one of the senders has syncs of 300 ms | 97; 1,626 | 103; 604, and 52; 177 |
| 4 nodes at 1,000/s, all with syncs of 20 ms | 279; 641 | 125; 337 |

On 64 machines at the reference load, in one pair of runs, in which different machines were starved:

| p99, ms | First pass: off | On | Later: off | On |
|---|---|---|---|---|
| Until half of the nodes had stored a batch | 737 | 215 | 260 | 166 |
| At the median subscriber | 2,178 | 757 | 554 | 617 |
| At the 90th percentile subscriber | 2,275 | 1,148 | 639 | 957 |

Without it, senders' own commits still took 1.2 to 1.6 s in the first pass, although [spares](log-writes.md) were no longer filled.

Receipts still wait for the sender's disk, and so does a batch that a peer has to pull from it. A sender still stops at 8 MiB of unsynced batches.

## Why it was off

- Each restart of a node that has published costs an announcement and an opening with `q` acks, at every node. That is quadratic in bytes, and cubic if all restart.
- Each announcement makes the chain's reports ineligible (B10), and can leave a node that loses its disk then waiting for every peer (S7).
- Only its author has checked it. A graceful stop could clear the record, which would remove most of the cost.

Before it becomes the default, an independent check must cover:

- **Everything that a header states from unsynced records:** dependencies, the epoch, the expiry time, token transfers and requests. Crash between each and its sync,
  also during an epoch change, a handover and a planned stop.
- **Every reader of a dependency claim** (`Tally::get_claims`, `compute_known_height`). A late or replayed batch of the old incarnation raises a forgotten claim again.
  Beside `f` liars, that may keep a node behind (C1) or from reopening its chain.
- **S1 and S2:** damage to the record of the setting, a backup from before it, and an old disk or clone that only a header would have revealed.
- **Restarts in a row,** with a full window: each adds an opening, and a chain holds only `MAX_OPENING_COUNT`.
- **A restart of all nodes** at 64 and 1,000, a reopening with `f` peers down, and how much more often S7 needs an operator.

With the setting always on, an own batch would need no proof of its sync (S1), so the mark's sync and the second series of tail copies could go.

## The independent check

A model that had not written B12 went through that list. B12 is now the only behavior up to 256 nodes, and the setting is gone.

| Item | Finding |
|---|---|
| Dependencies | A lost delivery keeps the batch from being acked, and the opening drops it. If a peer has acked it, that peer has the certificate. |
| Epoch | An opening needs `q` reports of the signer's epoch. If the lost batch is certified in a later one, `q` nodes have entered that, so those do not exist. |
| Expiry time, transfers, requests | The opening inherits its parent's expiry time, and the node decides on tokens only after delivering the opening. |
| Claims | **A bug.** A liar could replay the unsynced header after the restart. With `f` false claims, its dependency was then a target that nobody could reach, and every node stayed stale for good. The claim also survived at a node for which the new ack was the first. Both orders now have a test. |
| S1 | The record and the opening wait for a second instance, like every step of a recovery. |
| S2 | An old disk with the record reopens its chain, which is safe whatever it has forgotten. One without it is revealed by a header as before. Only a peer that holds a newer header and no newer ack no longer reveals the first kind. |
| Restarts in a row | The record follows only an open chain, so B12 has at most one undelivered opening. Tested with 48 restarts, a full window and a stopped peer. |
| All nodes restart | Each stores `n` openings of `q` acks: by computation 2,752 signatures at 64 nodes, 44,000 at 256 and 667,000 at 1,000. Hence the limit of 256. Above it, a batch waits at least 29 ms for its interval anyway. |
| S7 | A chain is exposed from its announcement until its opening is delivered, about two round trips. Not measured. |

The abstract models need no change, because their writer may already lose or supersede any batch. The simulator now checks P4 when an unsynced batch leaves: before, it checked
only batches that their signer had logged.

Other changes:

- **A planned stop** appends a record after which batches wait for their sync again. The next start then continues the incarnation.
- **The limit of 8 MiB** of unsynced own batches was 0.4 s of the busiest sender, whose commits took 1.2 to 1.6 s. It is eight times that while a quorum proceeds without the node (B11).
- An early batch was queued behind outputs that became durable in the same step, so its ack could overtake it. It now keeps its position.

The proof of an own batch's sync (S1) stays, because the first batch, a stopping node and larger committees still rely on B1.

## The model, and the mode above 256 nodes

That the models' adversary controls the writer shows only that voters are safe. It says nothing about an honest writer, which must neither be accused (B7) nor take a crash for a lost disk (S2).
`cargo run --release -p rivenhall-confirmation-model -- unsynced-sending` now checks both. It has a log of up to 6 records, three processes, planned stops, and backups that hold the record of B12.

| Search | States | Result |
|---|---|---|
| All clauses | 938,219 | No violation |
| Sending before the record is durable, or after a stop; an unsynced opening; a batch before its opening is delivered | | Each fails |
| The same incarnation after a crash; its headers count as lacking; an incarnation without a nonce | | Each fails |

With 9 records, the search exceeded 8 GB. Dependencies and claims are not modelled; the simulator checks them.

No seed ran the mode above 256 nodes. Deleting it would cost 667,000 signatures per node after a power loss of 1,000 nodes, to save one sync of a wait of 300 ms, so it stays.
The limit is now a setting of the replica, which operators cannot change. An eighth of the seeds are above it from the start, and another eighth once a node joins. 552 seeds passed, 65 of them above the limit.
