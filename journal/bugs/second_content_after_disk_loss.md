# Bug: second_content_after_disk_loss

Found by a model tester of the recorded histories.

**Symptom.** A node issued a receipt and lost its disk. Its sibling then certified another content under that number, and both
were delivered.

**Cause.** `state/siblings.rs` ignores a chain's acked numbers once its recovery is announced, and no other node had delivered
the first content.

**Fix.** Rule B9; [confirmation](../decisions/confirmation.md) has the design and the cost. A number with a receipt is delivered at q nodes,
and a check (D6) counts delivered numbers on any chain.

**Test.** `b9_receipt_needs_reports_of_a_quorum_and_a_durable_confirmation`, and the simulator's check of D6, which no longer
excuses a recovering sender.
