# Bug: added_chain_lowers_firm_expiry (open)

Found by simulator seed 5000871 on 9b12e291, 1 of 2,500 fresh seeds. It has no directed test.

**Symptom.** The check of O9 fails. At one position, one node still has the owner of an expired unnamed producer, and another has forgotten it. All other owners are equal.

**Cause** (read, from the two tables). The firm has an added node. Its expiry time is the minimum over its chains, and ignores an added chain without a batch (O10).
That chain's first batch can carry a lower time than a concurrent batch of a sibling. A node that delivers the sibling's batch first forgets the producer, and one that delivers it second does not.

**Effect** (reasoned, not run). The difference ends once the added chain's expiry time passes that producer. Until then, if the added node takes over the owner's chain and continues that producer, the nodes that have
forgotten it do not ack, which can stall the added node's chain. No way to a second content under one number was found for an honest firm.

**Possible fix** (not tried). The firm's expiry time could count an added chain from its promotion on, in the epoch of each sibling's header. That changes the protocol.
