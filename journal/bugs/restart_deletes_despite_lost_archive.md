# A restart deleted the log although the archive was lost

Found by a model tester of the archive's fixes. The node had reported its archive missing and kept its log. After a restart it
served 0 of 1,001 messages.

## Cause

A starting node reported its saved heights before the archive had answered. We had judged that race too short to matter.

## Fix

The saved heights count only after the first step has failed for another reason, and never if the layout file records a
mismatch.

## Test

`archive::outages::restart_deletes_nothing_after_the_archive_was_found_missing` in the storage tests fails without the fix and
passes with it.

## Cost

After a restart with a silent archive, the node frees no space until its first request times out, in about 90 s; reasoned.

## Failed attempt

Reporting no heights until the first step also charged the firms for the whole archived log meanwhile (G6). Simulator seed 98
showed that, so only the deletion waits.
