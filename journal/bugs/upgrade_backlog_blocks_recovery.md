# upgrade_backlog_blocks_recovery

Found by a model that checked the fix of [`opening_exceeds_pending_limit`](opening_exceeds_pending_limit.md), which caused it.

- **Symptom.** Under 7fc9b6a, one peer had acked 23 MiB of a sender, with limits that now give a window of 7.5 MiB. All nodes were upgraded, and the sender
  lost its disk. It stayed at "caught up with 2 of 3 peers". With its disk, the backlog was delivered; without the upgrade, it recovered.
- **Cause.** The batches are superseded, so no delivery moves the window. B2 then keeps every node from moving its tip to
  the one that the peer reports. At the default limits, that takes at least 24.3 MiB in flight.
- **Rejected.** Exempting a recovering node's own chain is not enough, because its peers must ack the same batches with the opening.
  Exempting all superseded batches would let a liar bring back the earlier bug. An exemption for what `f+1` nodes have acked is safe,
  but only one peer may have the batches.
- **Fix.** Two exemptions from the window's bytes, both only for superseded batches. An upgraded node exempts `window_batches` heights
  above what it had stored at the upgrade. Every node exempts a batch that `f+1` nodes have acked. The sender's last delivered batch has
  `q` acks, so `f+1` honest nodes have the first exemption, fetch the backlog and ack it. Empty disks and lagging nodes follow by the
  second, which adds no tip that an honest node had not acked. A node now logs its first confirmation before its first ack, so an
  earlier ack identifies the log of an earlier release.
- **Test.** `b2_senders_recover_although_their_backlogs_at_the_upgrade_exceed_the_window`, also with two lost disks of seven. It fails
  without either exemption. Three more tests bound them, and the eight mutants `B2` are detected.
  The checker's script failed at 2cd4b9d, and passes on real processes. The simulator runs no upgrade.
- **Cost** (reasoned, not measured). A checkpoint of an upgraded node has `n` more heights. Until its chain has passed them, a liar can
  get up to twice `window_bytes` acked by upgraded nodes. A recovery then needs space for that, much as under the earlier release, and
  `f+1` peers that have kept their disks since the upgrade.
