# Publish outcomes and what a producer does after a failure

## Problem

A producer has thousands of messages in flight when one fails. Three things must never happen:

1. A message reported as refused is delivered.
2. Two contents go out under one number. Two nodes of a firm can certify both concurrently, and D3 then shows both.
3. A later message takes the number of a failed one unnoticed. A rerun with corrected input would conflict, and a
   cancellation that requires `payments/3` would refer to another instruction.

The choices below were made by reasoning about these cases, not by measurement.

## Refused or unknown

The producer keeps one number, `unknown_below`. When a stream ends, it rises past every message that was sent and not
refused on that stream. Nothing lowers it. Streams carry consecutive numbers and a refusal covers a suffix, so the unknown
messages are always a prefix, and no state per message is needed.

Unknown is always safe to report but is the least useful answer, so four details keep it rare:

- Nothing is sent until the node's response headers arrive. This costs one round trip per stream. Without it, a paused node
  or a wrong committee would make the whole window unknown.
- The dependency timeout is cut to an equal share of `timeout` per node. Otherwise `--timeout 2s --after 0:999` would give up before the
  node's 5 s refusal, and could not name what is missing.
- The failover timeout is extended by the dependency timeout while the first message has a dependency that the client has
  not seen. Otherwise the 3 s failover would always precede the 5 s refusal.
- An attempt gets 500 ms even past the deadline, so that a retry that starts just before it still gets its refusal.

The first design missed one case, which a review of the node's side found. A restarted application repeats numbers that its
earlier process sent, and an overloaded node refuses them without comparing. The refusal's next number shows that they are
in use, so it raises `unknown_below` too.

A test found a wrong reason: a timeout quoted the stream's last refusal even if that was for a later message, so a stalled
order was blamed on its cancellation's missing requirement. Only a refusal of the first unresolved message is quoted.

## After a failure

| Option | Verdict |
|---|---|
| Renumber the later messages | Breaks 3, and 2 if the failure was unknown |
| Keep the numbers and leave a gap | D1 refuses everything behind the gap |
| Fail the window, and accept new publishes at the expected number | Breaks 3: whether a publish is "behind" the failure or "new" is a race that the application cannot see |
| Give an unnamed producer a new name automatically | No number is reused, but the same race delivers lines 1, 2 and 101 of a file |
| Let a locally invalid message fail alone | Breaks 3, since a pipelining application reads that outcome late |
| **Stop until `resume()`** | Chosen. The certified messages are a prefix of the published ones |

`resume()` alone would still allow 2. So the producer keeps the fingerprints of its unknown messages, 32 bytes each and
computed only on failure, and refuses other content under those numbers.

`window_tests.rs` checks 1 and 2 over 200 seeded histories of 300 steps. It also checks the converse of 1: a message that no
node can deliver is refused, not unknown.

## Batching

The request channel has one slot. While the connection is busy, messages accumulate in the window, and they leave in one
request of up to 256 KiB. A linger timer would add its delay to every idle publish, and latency is the number that matters.

The test `queued_messages_share_requests_under_load` publishes 100,000 messages of 2 KB over one TLS connection to a
scripted server. It took 1.42, 1.49 and 1.54 s with this crate unoptimized, one client thread and a load average of 7 on 8
cores. That is a lower bound on the producer's throughput, not a benchmark.
