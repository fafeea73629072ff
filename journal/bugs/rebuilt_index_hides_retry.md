# Bug: rebuilt_index_hides_retry

Found by a model tester of the operator's tools.

**Symptom.** After the indexes 4 and 5 had been rebuilt, a retry of a message of chunk 4 got `TOO_OLD_TO_COMPARE`.

**Cause.** A rebuild moves the deliveries of adjacent chunks to the last one. The intact filter of chunks 5 and 6 lacked those of chunk 4, so the
search passed over chunk 5.

**Fix.** A search that jumps to an empty chunk first visits the next one with deliveries. Rewriting the filter would replace an intact index.

**Test.** `retry_is_found_whichever_adjacent_indexes_were_rebuilt`.

**Cost.** A read per rebuilt chunk on the search's path.
