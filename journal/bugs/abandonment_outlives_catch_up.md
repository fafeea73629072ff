# `abandonment_outlives_catch_up`: a current consumer stayed abandoned

Found by a model tester of the operator's tools.

## How it showed

The consumer caught up just before `retention abandon` arrived, and committed the same cursor again. It stayed abandoned, and
later messages were deleted unread.

## Cause

Only a logged commit ends an abandonment, and a commit that did not advance the cursor was not logged.

## Fix

A commit is also logged if it ends an abandonment. `abandon` itself still applies to a current consumer, which may be gone for
good.

## Test

`g4_repeated_commit_ends_the_abandonment_of_a_current_consumer` released an unread batch before the fix, and does not after it.
The tester's script, which failed on the last release, passes on real processes.

## Cost

None.
