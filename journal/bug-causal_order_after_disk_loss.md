# Bug: causal_order_after_disk_loss

Found by a model tester of the recorded histories.

**Symptom.** After two of seven nodes lost their disks, a cancellation was delivered before the order that its node had
delivered earlier.

**Cause.** `state/recovery.rs` counts a tip as superseded at an announcement, although the opening can still extend it.

**Fix.** None yet; the bug is open. The remedy is that of [orphaned_message](bug-orphaned_message.md).

**Test.** `tests/known_bugs/scripts/causal_order_after_disk_loss.py` is expected to fail.
