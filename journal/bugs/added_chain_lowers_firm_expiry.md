# Bug: added_chain_lowers_firm_expiry (partly open)

Found by simulator seed 5000871 on 9b12e291, 1 of 2,500 fresh seeds. Seed 3005935 has the same cause: one node delivered 6/2 before 7/1, and the others after it.

**Symptom.** The check of O9 fails. At one position, one node still has the owner of an expired unnamed producer, and another has forgotten it. All other owners are equal.

**Cause** (read, from the two tables). The firm has an added node. Its expiry time is the minimum over its chains, and ignores an added chain without a batch (O10).
That chain's first batch can carry a lower time than a concurrent batch of a sibling. A node that delivers the sibling's batch first forgets the producer, and one that delivers it second does not.

**Effect** (reasoned, not run). The difference ends once the added chain's expiry time passes that producer. Until then, if the added node takes over the owner's chain and continues that producer, the nodes that have
forgotten it do not ack, which can stall the added node's chain. No way to a second content under one number was found for an honest firm.

**First idea** (not tried). The firm's expiry time could count an added chain from its promotion on, in the epoch of each sibling's header. That changes the protocol.
It also depends on the order: a sibling's batch of an earlier epoch can be concurrent with the first batch.

## A wrong answer

The first analysis considered honest firms only. Nothing tied the added chain's expiry time to what the nodes had forgotten. So a lying added node could keep the time 0, obtain the
namespace, and publish number 1 of a forgotten producer again, with other content. That needs no race, and breaks O2. Only unnamed producers expire, so named ones were not affected.

## First fix, since replaced

1. The firm's expiry time counts an added chain once an earlier sibling's header depends on it. A concurrent batch of that sibling then expires the same producers in either order.
   This also keeps a node from forgetting too much in the middle of a skip, when it has the sibling's header and not yet the added chain's (read, not tested).
2. Each node stores, per firm, the highest expiry time at which it has forgotten producers, and acks no producer below it. The headers no longer hold that time, so it is a new field of the checkpoint.

Both tests failed before the fix, and each part has a mutant: `o10_first_batch_of_an_added_chain_commutes_with_a_concurrent_expiry` and `o10_added_chain_cannot_create_a_forgotten_producer_again`.

Rejected, by reasoning:

- Requiring the firm's current expiry time in the added chain's batches. An honest batch that is concurrent with a higher time would never be acked.
- Letting an added node always adopt its siblings' time. A lying sibling could then raise it for good, and a lying added node is not bound by it.
- Deriving the highest time from the earlier siblings' headers after a skip. A lying sibling could then block the added chain beyond its own seal, and a closing batch erases the time.

## What the first fix left open

The firm's expiry time can still fall, until the added chain's next batch. An honest node sends that at once, and a liar never.

- With two earlier siblings, the order of their concurrent batches can matter, if one raises the time and only the other depends on the added chain. The check of O9 is unchanged, and would report it.
  `o10_concurrent_batches_of_two_earlier_siblings_commute` failed.
- An honest added node that publishes for the producer before it has delivered the higher time gets no acks from the nodes that have forgotten it (reasoned).
- A snapshot lacks the highest time. If f+1 honest nodes have skipped since the time fell, they and f liars can certify the second content (reasoned).
- A snapshot forgets by the time at its own position. While a liar keeps that time low, nodes with different bases can attest different producers, and a recovery can wait until the liar's seal (reasoned).

The complete fix is a floor for each added chain: the lowest of the times in the earlier siblings' last headers that do not depend on it. It is a function of the position and never falls, but snapshots
would have to carry it, which changes their format.

## The floor

That fix replaced both parts of the first (`state/firm_expiry.rs`). The owners, and so each checkpoint and snapshot, hold each chain's expiry time before its first dependency on each added sibling,
and before its closing batch. These entries never change, so a merge is their union. A snapshot finds one by bisecting the chain's headers.

An added chain counts with at least its floor. That is the lowest such time of its earlier siblings, not counting those that were sealed or closed without depending on it. It is at most the highest such time of any sibling,
which also decides if no earlier sibling is left. The firm's time then never falls, and an ack compares a producer with it directly.

- The exact floor, the firm's time at the position without the added chain, is recursive in the set of added chains. An upper bound suffices.
- The highest time of all siblings alone would be simpler, but one liar beside an honest sibling could then raise it.

The three tests above pass, and the one of the second content now also covers a node that has skipped to a replayed snapshot. No test has a closed or sealed sibling with an expiry time; only the simulator does.

**Still open,** both reasoned and not run, and neither a wrong answer:

- An honest added node can sign a batch for a producer that a sibling concurrently expires without depending on that node's chain. Nodes that deliver the sibling's batch first never ack it.
- A liar can raise the floor of an added sibling if no honest earlier sibling is left. That node then refuses older unnamed producers for good.

The time can still fall at a header from before 0.2.0 with the time `u64::MAX`, which counts as 0 (read). That takes a liar before the upgrade, and a lying added node after it.

**Checks.** Seeds 0 to 999, the regressions and 1,100 fresh seeds with member changes passed. An independent transcription of the function to Python was searched over all delivery orders, with seals,
closing batches and up to four nodes in a firm. The time never fell in 1.53 million states.
