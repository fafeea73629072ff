# `snapshot_over_slow_link`: a slow chunk was requested again every 500 ms

Found by a model tester's reading of the code. It was shown only in a protocol test.

## Cause

Every tick asked another source for the body, of up to 2 MiB. On a link that needs longer, the copies took the link from the first
response, and from the next chunk.

## Fix

The timeout doubles with each repetition, up to 32 ticks. After an arrival it is twice what that body took, and at least half of the
previous timeout.

## Test

`g5_requests_for_a_slow_chunk_back_off`.

## Cost

A liar that attests a chunk and withholds its body delays a transfer by up to 16 s instead of 500 ms. It is then asked last.
