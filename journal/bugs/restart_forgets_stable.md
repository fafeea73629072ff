# restart_forgets_stable

Found by a model tester of storage.

- **Symptom.** With one peer down, a cleanly restarted node counted 60 MiB of stable data as held, and a firm got `SHARE_EXCEEDED`.
- **Cause.** Stable heights were saved only for a deletion.
- **Fix.** They are also saved whenever they pass a sealed segment. That left out a peer's release
  [while this node's own consumer is behind](restart_forgets_peer_release.md).
- **Test.** `g1_stable_segments_stay_stable_after_a_restart_while_a_peer_is_down`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). Up to one more manifest write per segment.
