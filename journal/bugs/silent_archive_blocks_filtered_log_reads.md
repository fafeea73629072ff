# Replays from a silent archive blocked filtered reads of the log

Found by a model tester of the archive. With two filtered replays waiting, a third filtered subscription got nothing from the
log for 45 s.

## Cause

A client's two permits for filtered reads were held across the read of the archive.

## Fix

The permit covers only the local attempt.

## Test

`stalled_archive::stalled_filtered_replays_delay_no_filtered_read_of_the_log` in the gRPC tests. Without the fix it timed out.
With the fix, the test and the reproduction on real processes pass.

## Cost

Filtered reads of the archive are limited only by the client's share of the 24 archive permits.
