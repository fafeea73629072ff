# Bug: adoption_keeps_lost_range

Found by a model tester of the operator's tools; a model tester of the archive had reported the part about `--from earliest`.

**Symptom.** With 20 old indexes gone, `--adopt-archive` uploaded nothing although the log had their messages. The log was then
deleted, `status` showed no error, and `--from earliest` failed for good.

**Cause.** The layout knew a generation by its last index alone, so a hole counted as archived. Only the search for retries knew the
lost numbers.

**Fix.** An adoption splits a generation at its holes, which makes them ordinary gaps and replaces the list of lost numbers. The
archiver continues a generation only if the archive reaches back to the log's floor, and otherwise uploads the log again. An index
that cannot be rebuilt is an error in `status`. A first version only raised the earliest cursor, and would still have deleted the log.

**Test.** `many_lost_indexes_are_reported_and_an_adoption_uploads_them_from_the_log` and
`adoption_leaves_a_gap_for_a_lost_index_until_the_next_one_finds_it`.

**Cost.** An adopted hole is no longer rebuilt from peers, and objects that return need another adoption.
