# `recovering_node_compares_retries`: a recovering node answered from its old log

Found by a model tester of the clients' leads.

- **How it showed.** A restored node without a quorum refused with `SEQUENCE_CONFLICT`, and named a used number as free.
- **Cause.** Admission recognized a recovery by the outage's reason, and "no quorum" took precedence.
- **Fix.** Admission is told the phase itself, and refuses temporarily unless the node is active.
- **Test.** `s2_recovering_node_without_a_quorum_compares_no_retry` failed before.
- **Cost.** A node that restarts without a quorum answers no retry until it has one. That was
  [a bug too](restart_withholds_receipt.md), whose test replaces the one above.
