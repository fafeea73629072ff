# Whether an overloaded committee drains

These are single runs after the fix of [the fetch timeouts](../bugs/catch_up_over_limited_link.md), without a run of the old code to
compare. 24 nodes in 8 regions and the testbed shared 4 cores of a busy machine. Payloads had 256 bytes, ranges 512 KiB and each
disk budget 200 MiB. The load was 1,000 messages/s before and after a burst.

| Silent nodes | Burst | Result | Bytes across regions per payload byte |
|---|---|---|---|
| 0 | 100,000/s for 12 s | Drained 65 s after the burst; 3.4 million messages were sent again, for 1.25 million offered | 12.2 |
| 7 | 45,000/s for 10 s | Drained; the p99 was back at 594 ms from 15 s after the burst | 9.4 |
| 7 | 150,000/s for 12 s | **Failed to drain:** all 1,799,237 certified messages completed, but 53,763 were never certified | 9.4 |

The last run had 665 refusals with `SHARE_EXCEEDED`, so the data held for the silent nodes had probably filled the small budget. That
was not confirmed with a larger one. Larger committees and packet loss were not run, and replacements of relays were not counted.

## On two cores

Single runs of 8587201 with 24 nodes, pinned to two cores of a machine with a load average of 80. A node had 0.02 cores. The load was
100 messages/s, with a burst of 30,000/s from second 10 to 15, and each budget 300 MiB, so that no share was reached.

| Silent nodes | Result | Bytes across regions per payload byte |
|---|---|---|
| 0 | All 155,500 completed; the p99 was back at 1.5 s from 30 s after the burst | 20.1 |
| 7 | All completed, 72 s after the burst | 19.1 |

The bytes are close to one copy for each of the 21 nodes in other regions, so relaying saves nothing while most nodes follow.

## Simulated

`relay_latency` now prints how often sources are replaced. These runs have 22 nodes with one core each, and four times the load for 3 s.

```sh
cargo run --profile simulation -p rivenhall-simulation --example relay_latency -- --nodes 22 --zipf --hot-payload-bytes 8000 \
    --byte-scale 20 --cores 1 --capacity-percent 100 --burst-factor 4 --burst-seconds 3 --seconds 28 --adaptive-intervals
```

| Faults | Most fetches and replacements per second | Most copies per node | Result |
|---|---|---|---|
| None | 209; 1,065 | 2.0 | The outcome was not recorded |
| None, repeated with both fixes below | 151; 1,134 after the start | 1.75 | p99 up to 11.2 s, and back at 481 ms in second 21, without fetches from second 20 on |
| `--liars silent --loss-per-mille 1` | 254; 1,179 | 1.4 | Back at 401 ms in second 11, without fetches from second 12 on |

The simulator showed two things that sustain themselves: [a follower's lag](../bugs/follower_never_catches_up.md), whose second fix came after
the other two runs, and [a detour](../bugs/silent_peer_toggles_detour.md). It does not limit a sender's uplink. Nothing above 24 nodes was run, so the
collapses at 64, 256 and 1,000 nodes remain unexplained.
