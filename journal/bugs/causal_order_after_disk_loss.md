# Bug: causal_order_after_disk_loss

Found by a model tester of the recorded histories.

**Symptom.** After two of seven nodes lost their disks, a cancellation was delivered before the order that its node had
delivered earlier.

**Cause.** `state/recovery.rs` counts a tip as superseded at an announcement, although the opening can still extend it.

**Fix.** Rule B9; [confirmation](../decisions/confirmation.md) has the design and the cost. What a client has seen is delivered at q nodes,
so a recovery delivers it before the node publishes (S4).

**Test.** `b9_recovery_fetches_a_shown_message_from_its_only_honest_holder`, and the simulator's check of each completed
recovery.
