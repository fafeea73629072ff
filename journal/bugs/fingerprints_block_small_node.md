# fingerprints_block_small_node (fixed by tokens)

Found by a model tester of the core.

- **Symptom.** Of seven nodes, one had 18 MiB and the others 512 MiB. A node of another firm was down while its sibling published 700,000 small
  messages. After its return, the small node stayed full at about 481,000 deliveries. Nothing is lost, and its peers hold the rest for it.
- **Cause.** A sender limits its needed fingerprints by its own capacity, and a quorum can certify them without the small node. Only the
  sibling's next batch frees them (D4). That batch depends on the whole backlog, which the small node has no space to deliver.
- **Designs** (reasoned; no fix was attempted in code). The limit of a quorum, as for producers, ignores the small node. With the smallest
  announced capacity, one liar could stop any firm soon after a sibling fails, and an absent node would still be unprotected. The one to try is to
  drop outlines from a full disk, and to fetch attested ones for a search, as after their loss. That needs searches in bounded space.
  A second reading found no small version of it: a failed search stores the whole fetched range, and a node that has dropped outlines can attest
  none, so one node's stall could become that of every node that needs `f+1` attestations.
- **Test.** `tests/known_bugs/scripts/fingerprints_block_small_node.py` is expected to fail. In it, the node catches up once its budget is raised.

**Closed** by [tokens](../decisions/tokens.md), which deleted its script or test. No fingerprint outlives its message.
