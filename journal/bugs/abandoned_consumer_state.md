# `abandoned_consumer_state`: a listed holder lost its unread messages

Found by a model tester of the operator's tools.

## How it showed

A consumer was abandoned at message 10, and committed that after 2,000 were published. It was listed as `behind`, and its next
messages were deleted.

## Cause

The abandonment ended, but the node had released everything meanwhile, and `released` never falls.

## Fix

A segment now leaves the log only once every holding consumer with a cursor has passed it, whatever is released. With an archive
this is not needed. The peers may still delete those messages, so they do not survive the loss of this node's disk.

Rejected on paper: ending the abandonment only at a current commit, because no commit is current under load.

## Test

`g4_consumer_holds_what_was_released_during_its_abandonment` passes, and fails with the mutant that removes the fix. The tester's
script, which failed on the last release, passes on real processes.

## Cost

Reasoned: a slow consumer fills its node sooner after an abandonment.
