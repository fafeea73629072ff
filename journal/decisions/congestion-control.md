# TCP congestion control of peer connections

## Problem

On 16 machines in two regions 200 ms apart, at 50,000 messages/s, the median completion was 250 ms and the p99
near 600. No machine used more than 2.8 of its 4 cores. Disk stalls and paused virtual machines were the first
guesses, but a probe saw no gap of over 60 ms in either.

Sampling `ss -ti` four times a second showed the cause. Every 10 s each connection had `cwnd:4`: BBR's PROBE_RTT,
which lasts 200 ms and about two round trips. Meanwhile 2.5 MB queued behind it. Receivers took that for a bad
relay and moved to unused connections, with a receive window of 110 to 170 KB, where 3 MB queued again.

## Options

Completion in ms from 15 s into the run, one run per row unless stated, all on the same machines.

| Option | p50 | p99 | Bytes across regions (minimum 1) |
|---|---|---|---|
| BBR, four runs with different disk and thread settings | 248 to 300 | 562 to 713 | 1.5 to 1.6 x |
| CUBIC | 1,634 | 3,615 | 2.1 x |
| **BBR, restarted every 8 s** | 245 | 271 | 1.2 x |
| The same, with fewer threads | 1,655 | 3,217 | 1.9 x |

The two bad rows are one other fault, and say nothing about CUBIC or threads: in both, the slow start at the
beginning of the load made nodes leave their relays, and they took 30 s to return ([relays](regional-relays.md)).

Selecting Reno and then BBR again initializes BBR's state, and with it the 10 s timer. The window stays. These
connections are limited by the application and never leave BBR's startup phase, so they lose nothing else. On a
saturated link, each restart overshoots once; that cost was not measured.

Not tried: Reno alone, which cannot fill a long link with loss, and a congestion control in user space over UDP.

## The receive window

An unused connection offers 64 KiB, and grows that only as data arrives. `SO_RCVBUF` is capped by
`net.core.rmem_max` and ends the automatic growth, so on a default kernel it would limit a long link to under 1 MB/s.
Setting `SO_RCVLOWAT` to 4 MiB and back enlarges the buffer without either effect. Its own gain was not measured. It
helps only where packets are large, because otherwise the initial congestion window is the smaller limit.
