# upgrade_backlog_blocks_recovery

Found by a model that checked the fix of [`opening_exceeds_pending_limit`](bug-opening_exceeds_pending_limit.md), which causes it. The bug is open.

- **Symptom.** Under 7fc9b6a, one peer had acked 23 MiB of a sender, with limits that now give a window of 7.5 MiB. All nodes were upgraded, and the sender
  lost its disk. It stayed at "caught up with 2 of 3 peers". With its disk, the backlog was delivered; without the upgrade, it recovered.
- **Cause** (from reading the code). The batches are superseded, so no delivery moves the window. B2 then keeps every node from moving its tip to
  the one that the peer reports. At the default limits, that takes at least 24.3 MiB in flight.
- **Attempts.** None was built. Exempting a recovering node's own chain is not enough, because its peers must ack the same batches with the opening.
  Exempting all superseded batches would let a liar bring back the earlier bug. An exemption for heights that `f+1` nodes claim is safe,
  but only one peer may have them. The upgrade steps ask for a stop without messages in flight.
- **Test.** `tests/known_bugs/scripts/upgrade_backlog_blocks_recovery.py` is expected to fail.
