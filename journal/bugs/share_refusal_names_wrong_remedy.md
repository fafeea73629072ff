# share_refusal_names_wrong_remedy

Found by a model tester of the core.

- **Symptom.** Only node 0 had abandoned a stopped member. Its `SHARE_EXCEEDED` named nobody, and advised freeing its own file system.
- **Cause.** Its peers' notices caused the refusal, but the text had only the local holders.
- **Fix.** The refusal names those peers. It advises a larger local budget only if no peer objects, or the node has holders too.
- **Test.** `g6_notices_refuse_publishes_only_while_no_quorum_is_left_without_them` checks the peers and the text.
  `share_refusal_names_the_peers_if_only_they_hold_the_data` runs the tester's case on real processes, and failed with the old text.
- **Cost.** None.
