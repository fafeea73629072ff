# `restore_drops_lagging_hold`: a restored consumer without a commit held nothing old

Found by a model tester of storage. A backup had an abandoned consumer that had never committed. After the restore, its unread
messages were deleted. The cause and the fix are those of [`new_consumer_stops_publishing`](new_consumer_stops_publishing.md).

Test: `g4_restored_consumer_without_a_commit_holds_what_was_released_during_its_abandonment`.
