# restart_forgets_peer_release

Found by a model tester of the running system.

- **Symptom.** A peer released everything and stopped. A node whose own consumer was behind restarted, and then counted that peer as a holder.
- **Cause.** The peers' releases were saved only when the stable heights rose, and the replica ignored the saved ones.
- **Fix.** They are also saved when any peer's release passes a sealed segment, at most once a second. The saved statement counts until the
  peer sends another.
- **Test.** `g1_release_of_a_stopped_peer_outlasts_a_restart_while_a_consumer_is_behind` failed with either half disabled. The tester's script, which failed before, passes.
- **Cost** (reasoned, not measured). Up to one more manifest write per second. A restart forgets the releases of the last second and of the active segment.
