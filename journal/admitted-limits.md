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
| Many source addresses | 300 sources on the peer port | **No peer could connect:** [fixed](bug-many_sources_abort_handshakes.md) |
| Many short-lived producers | 79,000 producers, over 4,096 per segment; 1,000 conflicting retries at once | They took 1.2 s, and another client's publish 0.6 s |
| Dense lagging filters | 1,000 on that log | Another client's publishes took 0.2 to 1.0 s; 206 MiB |

No node exited, and no node of the liars' runs exceeded 80 MiB. Not tried: faked congestion and packet loss, a slowly growing flood, a
load above the guaranteed rate, wrong shards during a rebuild, and searches of a large log.

## Unbounded channels

By reading, no peer or client can grow one without a bound.

| Channel | Bound |
|---|---|
| A call's requests | Each is charged to the quota of unread bytes, with 128 bytes of overhead; an error is the last entry |
| A call's writes | Each belongs to one of two slots |
| The gRPC scheduler's queues | A task is queued at most once |
| Maintenance requests | The replica has one outstanding |
| A subscriber's updates, in the client | Each holds permits of a byte budget, also without messages; an error is the last entry |
