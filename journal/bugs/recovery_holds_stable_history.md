# `recovery_holds_stable_history`: a replaced disk filled with stable history

Found by a model tester of storage.

## How it showed

With one member down, a node with a small budget stopped at 33,000 of 42,000 stable messages, which it held for that member.

## Cause

It adopted what all nodes had released only up to its snapshot, and not at all without one.

## Fix

A node that recovers polls until `2f+1` peers have answered, and adopts what `f+1` confirm. The first attempt polled only while
lagging, and the test showed that a fast catch-up never polls.

## Test

`g1_empty_disk_learns_without_a_snapshot_what_an_absent_node_has_released` held 17,669 bytes without the poll, and 0 with it. The
tester's script, which failed on the last release, passes on real processes.

## Cost

Two polls a second during a recovery.
