# recovering_node_confirms_nothing

Found by a model while it worked on `recovery_waits_for_waiting_consumer`. It was shown in a protocol test, not on real processes.

- **Symptom.** A recovering node had the only certificate of a batch. It confirmed nothing from that delivery on (B9).
- **Cause.** Peers learn of a delivery from acks and dependencies, and a recovering node sends neither. So none fetched the certificate (R2).
- **Fix.** The delivered heights in its release statement count as claims. Confirmations still count only acks that satisfy B8.
- **Tests.** `b9_recovering_node_confirms_a_delivery_that_only_it_has` failed without the fix.
  `b9_release_of_a_recovering_node_is_no_report` passes with and without it.
- **Cost.** No new message or format.
