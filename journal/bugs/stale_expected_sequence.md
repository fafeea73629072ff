# `stale_expected_sequence`: the "next free number" already had a receipt

Found by a model tester of recorded histories.

- **How it showed.** A node that was cut off refused with `SEQUENCE_CONFLICT` and named number 2, although its sibling had certified 2
  and 3. A new, equal payment under 2 counted as a retry.
- **Cause.** A comparison reported the node's local next number without a check.
- **Fix.** The check of D6 now confirms the node's next number, whatever number the stream sends. A comparison waits up to 1 s for it.
  Without it, equal content still gets its receipt, and other content gets a temporary refusal.
- **Test.** `d6_lagging_node_names_no_next_number_that_has_a_receipt` failed before.
- **Cost.** Reasoned: one round trip for a named producer's retry in a firm with several nodes.
- **Elsewhere.** `GetProducer` and `producer show` had [the same mistake](stale_next_sequence.md).
- **Failed attempt.** The first version compared with the sibling's *current* number, which a busy sibling keeps raising, so a conflict
  got `RECOVERING`. Only the numbers from the start of the check matter: `d6_comparison_names_a_next_number_while_a_sibling_keeps_publishing`.
