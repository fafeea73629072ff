# On a slow link, uploads timed out together

Found by a model tester of disk and archive faults. At 0.5 MB/s, a backlog of 34 MB took 408 s and 146 MB; at 0.25 MB/s it never
ended.

## Cause

All parts of a chunk were transferred at once, with 30 s per request and 120 s for all of them.

## Fix

Each direction transfers as many parts at once as its last measured rate carries in 5 s, and one after an error. The 120 s apply
to each object. A fixed low concurrency would cost throughput on a fast link with high latency.

## Test

`archive::transfers::tests::slow_link_has_no_timeout_and_fast_link_hides_its_latency` in the node. It also asserts that the same
link times out with all parts at once, as before the fix. With the fix, the test and the reproduction on real processes pass.

## Cost

The first part after a start or an error travels alone. A link that slows down suddenly costs one failed attempt.

## What remains

At 0.25 MB/s, 12 or 13 batches were still pending after 426 s, in 3 of 3 runs, one of them at 4f361cd. The node had sent only 38 MB, but received 70 MB.
Probably the scrub reads the chunk again after its verification, and the next upload waits for that. No fix was attempted, and no test in this repository shows it.
