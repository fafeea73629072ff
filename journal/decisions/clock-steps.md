# Expiry under a wall clock that steps

## Problem

A segment expired when one reading of the wall clock was `replay_retention` after the time in its index file. A clock that was
8 days ahead for 5 s deleted 67 to 84% of the replay history. Reading the code showed three more cases of that kind: a node that
starts with a wrong clock; a clock that is behind while a segment is finished, whose correction then expires that segment; and a
time far ahead in one index file, which stopped the expiry of all later segments.

## Options

| Option | Result |
|---|---|
| The old guard of producer expiry: the lower of two readings, a tenth of the lifetime apart | Two short steps can confirm each other, and backward steps are not covered. |
| Only the monotonic clock | Exact, but a node that restarts more often than its retention never expires anything. |
| The time of `f+1` peers | Needs a time in acks, and firms may share a wrong time source. |
| **The monotonic clock for what this process wrote, and a confirmed wall clock for older segments** | No step affects the data of a running node. |

`ExpiryClock` is now the one guard of segments and producers. It takes the minimum of all readings in a tenth of the lifetime. An index
file gets no time if the reading is unconfirmed or below a recent one. The format already allowed that, for rebuilt indexes.

## Cost and limits

Data from before a restart may stay a fifth of the retention longer. It still expires early if the clock is wrong for a whole tenth
of the retention, 17 hours by default, which a new process cannot tell from downtime.

## Why the simulator missed it

Its clock fault moved the monotonic and the wall clock together, and maintenance saw neither. It now steps the wall clock alone, in both
directions and across restarts, and checks the true age of every segment that is retired while the disk has room.
With the old rule put back, 2 of the first 60 seeds fail that check.
