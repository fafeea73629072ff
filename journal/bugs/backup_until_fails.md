# Bug: backup_until_fails

Found by a model tester of the fixes to the readers.

**Symptom.** `--until` on a restored backup without an archive called history deleted that the node served without `--until`.

**Cause.** The search for late copies asked for the archive below the floor, and a missing archive was reported as a deletion.

**Fix.** The search treats a missing archive like one that lacks the range.

**Test.** `g5_bounded_read_before_a_gap_passes_a_siblings_message_beyond_its_end`.
