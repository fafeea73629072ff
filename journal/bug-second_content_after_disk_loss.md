# Bug: second_content_after_disk_loss

Found by a model tester of the recorded histories.

**Symptom.** A node issued a receipt and lost its disk. Its sibling then certified another content under that number, and both
were delivered.

**Cause.** `state/siblings.rs` ignores a chain's acked numbers once its recovery is announced, and no other node had delivered
the first content.

**Fix.** None yet; the bug is open. The remedy is that of [orphaned_message](bug-orphaned_message.md).

**Test.** `tests/known_bugs/scripts/second_content_after_disk_loss.py` is expected to fail.
