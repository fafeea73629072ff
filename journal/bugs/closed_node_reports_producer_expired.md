# closed_node_reports_producer_expired

Found by a model tester of storage.

- **Symptom.** A node that had closed its chain refused unnamed producers with `PRODUCER_EXPIRED` and the time 2^64-1. Clients then created
  producers with that creation time on its sibling.
- **Cause.** That value marks a closing header. Admission took it for the node's expiry time, and checked it before the outage.
- **Fix.** A node whose last header has that value refuses with its outage, which is `EQUIVOCATED` if it has no other.
- **Test.** `s6_node_with_a_closed_chain_refuses_an_unnamed_producer_as_equivocated` failed without the fix. The tester's script passes.
- **Cost.** A closed node no longer tells a producer that it has expired. Its siblings do.
