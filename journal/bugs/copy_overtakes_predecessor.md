# Bug: copy_overtakes_predecessor

Found by a model tester of the fix of [recovering_sibling_blocks_producer](recovering_sibling_blocks_producer.md), which caused it.

**Symptom.** A batch with "order A" (number 2) and "cancel A" (3) reached one peer, and its sender lost its disk. The application used number 2 for
"order B" on the sibling, which later copied "cancel A" alone. Subscribers saw "order A" only after the sender's opening.

**Cause.** `publish/republisher.rs` skipped the numbers that were used, without comparing their contents.

**Fix.** Before each draft with copies, the sibling compares the superseded batches with what is delivered (the search of D3) and with its own
undelivered batches. A copy waits until its predecessors and requirements are compared. From the first message that conflicts, or that requires such
a message, a producer gets no copies, and those numbers no longer count as used. The opening delivers the messages in their order.

**Cost.** Such a number can get a second content: "order C" now gets number 3, and the opening adds "order A" and then "cancel A". The sibling has
three options for that number: a copy (this bug), other content, or a refusal until the opening. It cannot tell an honest sender from a liar that never
opens, so a refusal would let a liar block the producer for good. The outcome equals that of a run in which the batch stays hidden a little longer.
It needs a lying sibling, or an application that has already given a number two contents: [unsent_batch_two_contents](unsent_batch_two_contents.md).
If the search takes over a third of a second, the waiting publish may get one temporary refusal.

**Tests.** Four tests of conflicts in `tests/protocol/republishing.rs` failed before. They cover a conflict that is delivered before or after the ack, with
restarts, one that is undelivered or in the unsealed batch, and an indirect requirement. The tester's script failed before and passes.
The simulator's `check_acked_numbers` now allows other content under exactly the freed numbers, which it computes from its own history.
