# `clearance_outlives_receipt`: a waiting message was sent after its number had a receipt

Found by a model tester of the running system.

- **How it showed.** A message passed its check and waited for a requirement. Its node lagged, and a sibling certified other content
  under that number. When the requirement arrived, the node sent the second content.
- **Cause.** Only the lease expired. The messages that were queued at the start of a check stayed cleared for good.
- **Fix.** They are covered by the same [reservation](sibling_cut_two_contents.md), which expires before any sibling gets one.
- **Test.** `d6_clearance_expires_while_its_message_waits_for_a_requirement`.
- **Cost.** Reasoned: one more round trip for a message that waits over 1 s for a dependency or for space.
