# `new_consumer_stops_publishing`: a new consumer held the replay history

Found by a model tester of the fix of [`abandoned_consumer_state`](abandoned_consumer_state.md), which caused it. A new
consumer committed 10 old messages, the whole log became held, and `DISK_FULL` followed.

Any nonempty cursor behind the release was taken for an ended abandonment. The node now remembers whose abandonment has ended.
Those names follow the other fields of a checkpoint, so older ones open unchanged. Test:
`g4_new_consumer_holds_nothing_that_is_released`.
