# `skipped_number_too_old`: a skipped number was reported as delivered

Found by a model tester of the known limits.

- **How it showed.** A lying sibling certified number 2 of an unnamed producer, whose number 1 was never certified. The retry of
  number 1 got `TOO_OLD_TO_COMPARE`, which forbids publishing it again.
- **Cause.** Only a named producer's message required its predecessor, but a node takes every number below the highest as delivered.
- **Fix.** D5 applies to unnamed producers too. Expiry cannot remove a predecessor that a valid batch needs: a producer is forgotten only
  once every chain of its firm has expired it (D4), and no later batch may then name it (D2).
- **Tests.** `d5_unnamed_producer_skips_no_number`. The simulator no longer excuses this refusal.
- **Cost.** A run of an unnamed producer counts as 2 KiB against the window instead of 1 KiB, like a named one's (B2). A node that has yet
  to deliver a batch with which a liar skipped a number under an earlier release waits at that batch.
