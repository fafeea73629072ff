# `DISK_FULL` at a node that has just returned

## Problem

`scenarios/absent-member.toml` had `DISK_FULL` refusals in 3 of 3 runs on a busy machine, about 9 s after the node's return. The
returning node's log shows the state even in runs that pass: seven times in 1.2 s in one of them. The scenario ends 7 MB below the publish limit.

## Causes

| Cause | Evidence | Fix |
|---|---|---|
| One blocked step counted as a full disk. Catch-up fills the disk to the publish limit, and the newest segment is blocked until the consumer's next commit. | The holder `consumer recorder` came and went within milliseconds. | The same heights must block every step for 2 s. Publishes and catch-up wait meanwhile. |
| Carry files that were mostly dead stayed. A nearly full node carries most of each segment, which left no reserve to rewrite them, and a later call returned early unless another record had died. | 10.9 MB of carry files at one node and 3.6 MB at another, for the same open ranges | Rewrite them whenever there is pressure: 262 kB instead of 554 kB in the test. |
| Catch-up stored up to 8 MB of undelivered batches, which cannot be compacted. | By calculation only | They take at most half of the room for publishes. |

The first fix alone was not enough. With every sealed segment retired, catch-up waited for maintenance, which waited for the log to grow, so
the node still refused every 2.5 s. Catch-up now continues in that state. With all fixes, no node logged the state in a run on 6 busy cores.

## Rejected

Stopping catch-up 1/32 above the publish limit would leave publishes room, but a node whose retained data ends in that band could never catch up.

With the 2 s timeout, only 58 of 342 simulator seeds reached `DISK_FULL`, instead of 212. The simulator therefore scales the timeout with its
outages, which gives 168.
