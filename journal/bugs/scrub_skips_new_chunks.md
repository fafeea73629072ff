# The archive's scrub fell behind, and skipped new chunks

Found by a model tester of the operator's tools. A missing part of the newest chunk was not found in 130 s.

## Cause

The scrub read one chunk a minute, however small, while a quiet node adds six.

## Fix

Each minute has a budget of 32 MiB or 64 chunks. Half is for the chunks since the previous minute, and half for a pass over all.

## Test

`archive::repairs::scrub_reads_a_new_chunk_in_the_next_interval_and_a_small_archive_in_a_few` in the storage tests. It fails on
7fc9b6a. With the fix, the test and the reproduction on real processes pass.

## Cost

Reasoned: up to about 260 reads a minute instead of 4 to 20, for the same bytes. Above 16 MiB of traffic a minute, the pass
still falls behind; each upload is read back once regardless.
