# Whether an overloaded committee drains

These are single runs after the fix of [the fetch timeouts](bug-catch_up_over_limited_link.md), without a run of the old code to
compare. 24 nodes in 8 regions and the testbed shared 4 cores of a busy machine. Payloads had 256 bytes, ranges 512 KiB and each
disk budget 200 MiB. The load was 1,000 messages/s before and after a burst.

| Silent nodes | Burst | Result | Bytes across regions per payload byte |
|---|---|---|---|
| 0 | 100,000/s for 12 s | Drained 65 s after the burst; 3.4 million messages were sent again, for 1.25 million offered | 12.2 |
| 7 | 45,000/s for 10 s | Drained; the p99 was back at 594 ms from 15 s after the burst | 9.4 |
| 7 | 150,000/s for 12 s | **Failed to drain:** all 1,799,237 certified messages completed, but 53,763 were never certified | 9.4 |

The last run had 665 refusals with `SHARE_EXCEEDED`, so the data held for the silent nodes had probably filled the small budget. That
was not confirmed with a larger one. Larger committees and packet loss were not run, and replacements of relays were not counted.
