# Monitoring: one sample a second

`status` showed heights and connections. It could not say why a chain stood still, and a member that was connected but silent
looked healthy.

## Where the diagnosis runs

| Option | Cost in the engine | Decision |
|---|---|---|
| Record a blocker whenever a rule fails | A write on each failed check, which every batch in flight has | Not built |
| Diagnose at each request | Quadratic in the committee, at a rate that an unauthenticated port chooses | Not built |
| Diagnose once a second, and serve the sample | 82 µs at 64 nodes and 0.99 ms at 256 | Chosen |

The figures are medians of 101 calls of `diagnose_members` and `get_status`, with a batch pending on every other chain, at
`opt-level = 1` on a busy machine. The slowest calls took 0.29 and 1.5 ms. The data path itself gains two clock readings and two
atomic additions per publish request and per commit. Their effect on the end-to-end latency was not measured.

## What counts as behind

A lag in batches means nothing without the rate: hundreds are in flight at full load, and one is a fault when idle. The monitor
therefore keeps ten minutes of the committee's total, and reports when that first exceeded a member's. The total uses the f+1st
highest claim per chain; with the highest, one liar would make every honest node lag.

The first slack counted the nodes that were connected and not lagging. With one node stopped and one silent it reported 0 while
nothing could be certified, because nobody lags when nothing is delivered. Members whose ack a blocked batch of the node's *own*
chain lacks now count as unavailable. Another chain would let its sender frame honest nodes by withholding the batch.

## Wrong guesses about `prometheus-client`

We assumed that it writes label values verbatim, and `f64::MAX` as `+Inf`. Version 0.26 escapes labels itself and needs
`f64::INFINITY`. The end-to-end test found both: names were escaped twice, and histograms had no infinite bucket.

## The dashboard, tried as an on-call operator

| Seen at 4ccb195 | Cause | Change |
|---|---|---|
| A lost quorum was four lines, one of them "the quorum has no slack", and none said what to do | Conditions were independent sentences | Each has a remedy and firms. A table names which are symptoms of which; the page hides those, and the log keeps them. |
| A receipt of 5.5 s was "p99 29.8 s" | One bucket from 5 to 30 s | 42 buckets, not 26, each at most 1.5 times the last from 2 ms on. Exact quantiles would need a lock or a sketch on the data path. |
| Tiles read "0/s" between bursts | They showed the last second | A 30 s average from the cumulative histograms, since quantiles of seconds cannot be averaged |
| A refresh swallowed a click | A changed round trip replaced the button between `mousedown` and `mouseup` | Elements are updated in place, which also removed the code that restored the focus |
| Stale data was faded, with no age | | The age, counted from the sample so that a hung engine shows too. Greyscale was tried first, and hid which members had been offline. |
| A failing archive left the page "Healthy" | It was no condition | It is one |

The browser test causes each fault in real processes. The hung disk is an `LD_PRELOAD` library of four lines: seccomp can fail a sync,
but holding one needs a supervisor.
