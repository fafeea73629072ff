# brief_empty_start_freezes_release

Found by a model tester of the operator's tools.

- **Symptom.** A node ran for under a second on an empty directory, and was then ready on its intact one. Its peers held every later message for it.
- **Cause.** They had dropped its second announcement as too early, but kept the release statement of that round. It outranked every ack of the resumed first round.
- **Fix.** A new ack removes its signer's statement of a round that the node has not recorded. Ignoring such a statement on arrival was rejected, because a
  full node delays announcements and needs the release to drain.
- **Test.** `g1_release_of_an_unrecorded_round_counts_only_until_the_next_ack` failed with the fix disabled. The tester's script failed before the fix, and passes.
- **Cost.** None.
