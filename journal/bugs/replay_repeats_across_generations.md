# Bug: replay_repeats_across_generations

Found by a model tester of the fixes.

**Symptom.** After kills and disk losses with an archive on every node, one of 150 reads with `until` showed a message twice, as 1:10 and
as 0:12. Five more runs did not repeat it, and its data is gone. A randomized storage test with several disks then showed the same symptom,
messages before their dependencies, and repeats in reads without `until`. Filters apply afterwards, so filtered reads were affected too.

**Cause.** A link is stored on the copy that a log delivered later. Each disk has its own order, but the reader assumed one.

1. A batch that is shown ahead of the local order comes from the log or the newest generation that has it, and the replay may read an
   older one. If their orders differ, neither copy has the link.
2. A skip links a skipped message to a copy that the log had delivered. A replay passes the skipped one first, and the reader followed
   links in one direction only.
3. A generation may end with one copy. The replay did not read all newer links to the other one.
4. If a disk is lost before it has caught up with the previous one, each generation may end with a copy that the other lacks. If the next
   log skips both, nothing links them.

**Fix.** Links count in both directions. Below the floor, a subscription takes them from the log, its generation and all newer ones. For
the fourth cause, it compares the fingerprints of the concurrent batches in which two generations differ.

**Failed attempt.** Reloading only the links of the shown messages left 8 of 600 histories with a repeat in a bounded read, and 11 in an
unbounded one. The first version of the fix also ignored unreadable objects in its searches, which turned damage into a repeat.

**Tests.** The four `d3_` tests of `bounded_reads/generations.rs`, which fail without the fix.

**Cost.** Below the floor, a read with `until` or from a cursor beyond its generation reads the indexes of newer generations and the
batches in which two generations differ. It is unavailable while one of those is lost. No format changes.
