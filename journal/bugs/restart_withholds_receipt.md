# `restart_withholds_receipt`: a restarted node without a quorum refused a confirmed message's retry

Found by a model that compared the fix of [recovering_node_compares_retries](recovering_node_compares_retries.md) with `docs/usage/api.md`.

- **How it showed.** The retry got `NO_QUORUM` instead of its original receipt.
- **Cause.** That fix compared nothing until the node was active, because its log might be incomplete. But a confirmed message in an
  incomplete log still proves its receipt.
- **Fix.** Every phase compares. A node that is not active starts no check (D6) and confirms no next number, so other content gets
  `RECOVERING` and never `SEQUENCE_CONFLICT`.
- **Tests.** `node_that_restarts_without_a_quorum_returns_the_original_receipts` failed before.
  `s2_restarted_node_without_a_quorum_compares_a_retry_and_names_no_next_number` also covers a restored disk.
- **Cost.** The retry of a delivered but unconfirmed message now waits for its reports in every phase, instead of being refused.
