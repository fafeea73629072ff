# Whether the admitted limits let a member or client stop others

A model developer tried each once, on real processes of 8587201. The machine had a load average of about 80 on 8 cores, so the
latencies only show that nothing stopped. The liars' runs had 7 nodes in 3 regions, 2 liars, and 100 messages/s for 15 s.

| Limit | Trial | Result |
|---|---|---|
| Two flooding firms | 4 nodes with 128 MiB, one of them stopped; two firms published until they were refused | The third firm then got all of 1,001 receipts |
| Control | `silent` | All 1,500 messages completed, with a p99 of 12 s |
| Withheld and late data | `selective_batches`, `selective_relay`, `delay_frames`, `ignore_fetches` | All completed; 25 s |
| False lag reports, requests for whole chains | `flood` | All completed; 25 s |
| Searches and snapshot requests | `conflicting_content`, `reuse_numbers`, `wrong_attestations`, `wrong_shards` | All completed; 12 s |
| A quorum that the search misses when tips fall | `false_progress`, `ack_everything` | All completed; 10 s |
| Many source addresses | 300 sources on the peer port | **No peer could connect:** [fixed](../bugs/many_sources_abort_handshakes.md) |
| Many short-lived producers | 79,000 producers, over 4,096 per segment; 1,000 conflicting retries at once | They took 1.2 s, and another client's publish 0.6 s |
| Dense lagging filters | 1,000 on that log | Another client's publishes took 0.2 to 1.0 s; 206 MiB |

No node exited, and no node of the liars' runs exceeded 80 MiB.

## Further trials

Each ran once, with 7 release processes of 4f361cd, at a load average of 70 to 110. Every message completed, and no node exited.

| Limit | Trial | Result |
|---|---|---|
| Faked congestion under a light load | 3 regions, 10 messages/s; two liars with `replay`, `flood`, `selective_batches`, `lossy_relay`, `delay_frames` | p99 of 2.2 s, at most 3.5 s |
| False lag reports above the guaranteed rate | Two liars with `flood`; 2.4 times a guaranteed rate of 1 MiB/s for 20 s | 1.7 MiB/s completed, with 9 refusals and a p99 of 13 s; 0.9 s afterwards |
| A flood that becomes its firm's usual share | Two liars with `selective_batches`; one offers 1.4 times that rate for 120 s, and never throttles itself | Its flood was certified. The others had no refusal, and a p99 of 1.7 s. |
| Wrong shards during a rebuild | 128 MiB budgets; a node misses 94 MiB; one liar with `wrong_shards` | Current 31 s after its return; 13 temporary refusals; at most 300 MiB of memory |
| Searches and snapshot requests on a longer log | 150,000 retained messages; then two liars with `reuse_numbers`, `conflicting_content`, `wrong_attestations` | p99 of 0.9 s, against 0.6 s before |
| A missed quorum with few later batches | 3 regions, 1 message/s; two liars with `false_progress`, `selective_acks`, `selective_certificates` | At most 0.7 s |

The trials measure only what clients see, so they do not prove that congestion was detected or a quorum was missed.
Not tried, because no liar has that behavior: faked packet loss, and a request for all feeds. Nor were logs of gigabytes, or 64 nodes.

## Unbounded channels

By reading, no peer or client can grow one without a bound.

| Channel | Bound |
|---|---|
| A call's requests | Each is charged to the quota of unread bytes, with 128 bytes of overhead; an error is the last entry |
| A call's writes | Each belongs to one of two slots |
| The gRPC scheduler's queues | A task is queued at most once |
| Maintenance requests | The replica has one outstanding |
| A subscriber's updates, in the client | Each holds permits of a byte budget, also without messages; an error is the last entry |
