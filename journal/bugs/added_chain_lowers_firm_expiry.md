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

## Fix

1. The firm's expiry time counts an added chain once an earlier sibling's header depends on it. A concurrent batch of that sibling then expires the same producers in either order.
   This also keeps a node from forgetting too much in the middle of a skip, when it has the sibling's header and not yet the added chain's (read, not tested).
2. Each node stores, per firm, the highest expiry time at which it has forgotten producers, and acks no producer below it. The headers no longer hold that time, so it is a new field of the checkpoint.

Both tests failed before the fix, and each part has a mutant: `o10_first_batch_of_an_added_chain_commutes_with_a_concurrent_expiry` and `o10_added_chain_cannot_create_a_forgotten_producer_again`.

Rejected, by reasoning:

- Requiring the firm's current expiry time in the added chain's batches. An honest batch that is concurrent with a higher time would never be acked.
- Letting an added node always adopt its siblings' time. A lying sibling could then raise it for good, and a lying added node is not bound by it.
- Deriving the highest time from the earlier siblings' headers after a skip. A lying sibling could then block the added chain beyond its own seal, and a closing batch erases the time.

## What is still open

The firm's expiry time can still fall, until the added chain's next batch. An honest node sends that at once, and a liar never.

- With two earlier siblings, the order of their concurrent batches can matter, if one raises the time and only the other depends on the added chain. The check of O9 is unchanged, and would report it.
  `o10_concurrent_batches_of_two_earlier_siblings_commute` is the expected-failure test.
- An honest added node that publishes for the producer before it has delivered the higher time gets no acks from the nodes that have forgotten it (reasoned).
- A snapshot lacks the highest time. If f+1 honest nodes have skipped since the time fell, they and f liars can certify the second content (reasoned).
- A snapshot forgets by the time at its own position. While a liar keeps that time low, nodes with different bases can attest different producers, and a recovery can wait until the liar's seal (reasoned).

The complete fix is a floor for each added chain: the lowest of the times in the earlier siblings' last headers that do not depend on it. It is a function of the position and never falls, but snapshots
would have to carry it, which changes their format.
