# Bug: copy_overtakes_predecessor (open)

Found by a model tester of the fix of [recovering_sibling_blocks_producer](bug-recovering_sibling_blocks_producer.md), which causes it.

**Symptom.** A batch with "order A" (number 2) and "cancel A" (3) reached one peer, and its sender lost its disk. The application used number 2 for
"order B" on the sibling, which later copied "cancel A" alone. Subscribers saw "order A" only after the sender's opening.

**Cause.** `publish/republisher.rs` skips the numbers that are used, without comparing their contents.

**Fix.** None was built. The sibling should copy a message only if its predecessors and requirements have copies with equal fingerprints.
It must then still free a producer whose lying sibling has other contents. A smaller, untested step is to end `find_superseded_batch` at a batch
whose search found a conflict. That misses a conflict that is delivered after the ack, and lets a liar block a producer again.

**Why the copies stay.** This order needs an application that has already given one number two contents, as in
[unsent_batch_two_contents](bug-unsent_batch_two_contents.md). The old bug let one dead or lying node block a correct application for good.
A second model judged the wrong order to be the worse bug.

**Test.** `tests/known_bugs/scripts/copy_overtakes_predecessor.py` is expected to fail.
