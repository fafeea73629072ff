# Checked runs on many machines

## Problem

The reference load has a publisher and a subscriber on each of 64 machines, and 21 of them lose power, recorders included.
Clocks differ by tens of milliseconds, and the latency target is 51 ms above its floor. A record may have 0.8 MiB for 10
million messages.

## Decisions

**No coordinator.** A machine's work follows from the scenario and a start time. A coordinator would be one more thing to
cut off, and a port that runs commands.

**A subscriber is saved with its cursor every second**, as an application would do it, so a restart tests P3 on real
failures. **A publisher cannot be**: its payloads contain what it has read, so it cannot repeat them. A log of offers would
add a sync before each send. Instead it continues under a new producer name. Its last summary is a lower bound, and beyond
it the subscribers must agree with each other. The receipts of one second go unchecked, unless clients have their own
machine.

**The last message is marked.** Subscribers used to stop at the scheduled count, which nobody knows once a publisher has
skipped messages. Publishing the backlog on return would keep the count, but add a burst that no dead application sends.

**Clocks are compared only while the machines are idle**, before and after the load, because queues make delay asymmetric.
Half the round trip, the usual bound, is 164 ms here and says nothing. The reported error is the largest offset between any
two corrected clocks after the run.

**Latencies take two bytes**, with four significant digits, instead of three or four. With a larger budget the sample of a
64-node run grows from 39,000 to 150,000 messages, which puts 15 above p99.99 instead of 4. A sample still misses the
maximum, so subscribers also keep it per producer and second. The busiest machine's summaries take 666 KB in
`checker::tests::scale`.

**A node is current** when its subscriber has everything that any other had a second earlier. Readiness is too early,
because a node accepts publishes while it lags. So is its first fast delivery: its own new messages depend only on what it
has.
