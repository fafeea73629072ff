# `added_node_deletes_outlines`: no peer could attest a snapshot after a node was added

Found by simulator seed 599, as a producer without an outcome (P6). No release has the bug.

An added node needed a snapshot (G5), and no `f+1` peers attested one. It stayed in recovery and held all later batches, until its
peers' disks were full.

**Cause.** A read of an outline file required one dependency per chain of the latest committee in each header. After a node was added, every
earlier file with a header failed that check, and was deleted as damaged. Temporary logging in that run showed nine such deletions, all of headers
with four dependencies in a committee of five. The attestations then failed with `Deleted`.

**Fix.** Each header is checked against the committee of its own epoch (M1).

**Test.** `g5_outline_files_of_an_earlier_epoch_are_read_after_a_node_is_added`.
