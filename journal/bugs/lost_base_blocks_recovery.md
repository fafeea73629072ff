# lost_base_blocks_recovery

Found by a model tester of storage.

- **Symptom.** After a bit flipped in `base` on two nodes, a third with an empty disk asked for `--rejoin`.
- **Cause.** A lost base was replaced from the checkpoint, which is beyond what is stable.
- **Fix.** The base has a copy, and the scrub and each start verify both. Fetching it from peers would have needed a new exchange.
- **Test.** `start_restores_the_base_from_its_copy`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). The base takes twice the space and syncs.
