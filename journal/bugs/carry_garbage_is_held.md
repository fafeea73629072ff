# Bug: carry_garbage_is_held

Found by a model developer, while accounting for [the absent-member scenario](absent_member_exceeds_share.md).

**Symptom.** Carry files took up to 9.8 MiB per node there, although docs/operations/capacity.md allows 8 MiB for open ranges.

**Cause.** A carry file was rewritten only once over half of it was unreferenced, even on a full disk. That garbage did not count as
reclaimable either, so each byte of it lowered every firm's share by eight.

**Fix.** Near the publish limit, and with no segment left to delete, a file is rewritten once over an eighth is unreferenced. Until then
such garbage counts as reclaimable.

**Test.** `g6_garbage_in_carry_files_counts_as_remaining_space_and_is_freed_on_a_full_disk` frees 0 of 560,435 bytes without the
rewrite. In its set-up, the reported remaining space rises from 348,023 to 508,143 bytes.

**Cost.** A nearly full node writes up to seven bytes for each that it frees, and at most the carry reserve at a time.

**What it does not gain.** With three smaller budgets, that set-up stopped in the same round with and without the fix.
