# `rejoin_skips_available`: `--rejoin` skipped messages that peers could supply

Found by a model tester of the operator's tools.

## How it showed

`status` asked for `--rejoin` during a working catch-up from the peers' archives. The flag then skipped about 22,000 messages.

## Cause

Both looked only at snapshot floors. A floor is ahead of the log, and ignores the archive.

## Fix

Both now need a failed catch-up. An offer says what its sender has really deleted. Catch-up has failed after 3 s without progress,
or after 30 s if any peer claims to have the batches, so a liar only delays it. The time counts only while `f+1` peers respond,
and not while the node is too full to use a source. Progress cancels the transfer.

The position first unites the `f+1` earliest floors, and `2f+1` only after 10 s.

A peer with an archive claims to have everything. If all such archives are unavailable for 30 s, `status` still asks for
`--rejoin`.

## Test

`g5_rejoin_is_neither_requested_nor_applied_while_catch_up_progresses` passes, and fails with the mutant that removes the wait.
The tester's script, which failed on the last release, passes on real processes.

## Cost

A rejoin takes 3 to 40 s longer, by its timeouts. Offers have a new field (wire version 4).
