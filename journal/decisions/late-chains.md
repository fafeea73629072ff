# Relays for chains that arrive late

## Problem

Liars and `q - f` honest nodes can certify a batch that the other honest nodes, the victims, have not
seen. The next honest batches depend on it. If the liars also ack no honest batch, each of those needs
every victim's ack, so the whole cluster waits for the victims' repair. The target was a p99 at most
one largest round trip above that with the same nodes silent.

Repair fetched a gap once it had not shrunk for 40 ms, or was a second old. Reading the code suggested
that a steady trickle would exploit the second timeout. Real processes on a shared machine were too
noisy to tell, so all figures here are in simulated time, without bandwidth or CPU limits.

## Options

1. **Fetch only**, as before.
2. **Prompt fetch:** fetch an urgent gap 40 ms after it opens, whether or not it shrinks.
3. **Relay batches:** a victim asks a peer that is ahead to forward the sender's batches during a lease.
4. **Relay acks** in the same way.
5. **Hedge:** start trying relays even if the chain has not moved, and give up on one that does not
   answer within its round trip and 40 ms.

Asking the sender of each blocked batch was not built. An honest one has everything, but at 64 nodes
some 40 senders would each return the same bodies. Polling for certificates was not built either: each
costs q verifications for one chain, while a relayed ack costs one for all chains.

Median and largest increase of p99 in ms, and the placements that miss the target, for 7 nodes placed
at random in 8 regions (`examples/liar_latency.rs`). The liars always withhold acks of honest batches.

| 12 placements, 6 s | Selective batches and acks | Selective batches, fetches ignored |
|---|---|---|
| 1 | 159, 349, 2 | 1008, 2121, 9 |
| 2 | 156, 334, 2 | 1008, 2121, 9 |
| 3 and 4 | 71, 230, 0 | 989, 2121, 8 |

| 8 placements, 4 s | Selective batches and acks | Delayed frames | Selective batches, fetches ignored |
|---|---|---|---|
| 1 | 122, 312, 1 | 99, 402, 1 | 1026, 2165, 6 |
| 3 and 5 | 41, 227, 0 | 37, 227, 0 | not measured |
| 3, 4 and 5 | 39, 219, 0 | 80, 219, 0 | 89, 516, 2 |

Random placements gave no reason to keep option 4, and one against it: with delayed frames its median
was 43 ms worse, for a cause that was not found. The case for it is a placement chosen against the
protocol (`tests/latency.rs`), with the victims 200 ms from everyone and all others 20 ms apart. The
liars' quorum then takes a causal step in 20 ms, while each victim waits 100 ms for the other's ack.
The p99 in ms of three consecutive periods of 1.5 s, against 207 with silent nodes:

| | Selective acks, 7 nodes | Delayed frames, 4 nodes | Selective batches, fetches ignored, 4 nodes |
|---|---|---|---|
| 1 | 596, 605, 619 | 507, 515, 495 | 1629, 565, 486 |
| 3 and 5 | 596, 605, 619 | 296, 207, 207 | 468, 206, 206 |
| 3, 4 and 5 | 350, 206, 207 | 296, 206, 206 | 467, 206, 207 |

## Decision

Options 3, 4 and 5, as rule R6. Option 2 was stopped after two strategies showed no gain, and was not
measured against delayed frames: a fetch costs a round trip per gap however early it starts.

A node cannot tell a late sender from its own full link, where a second copy does harm. So a lease is
renewed only while the relay is ahead of the origin, and no batches are requested while more than
8 MiB/s arrive twice. That limit is reasoned, not measured. It could go if the sender stopped sending to
a node that has chosen a relay.

## Wrong guesses

- The trickle was not the worst lie. Claiming a batch and ignoring the request cost ten times more,
  because each nearer liar used up a request timeout of a second.
- The first detector started a trial only after a second, higher height was late, to leave single gaps
  to the fetchers. A victim that waits for an ignored request never reaches a higher height.
- A relay for acks looked useless on random placements. An adversary does not choose at random.

## What liars cost

Liars can have their batches certified without the victims. Honest batches that depend on those must
wait until the victims have them, which is what the leases of rule R6 are for. The
target is that honest senders' completion p99 exceeds that with the same nodes silent by at most the
largest round trip, and does not grow.

```
rivenhall-testbed run scenarios/byzantine.toml --report lying.json
rivenhall-testbed run scenarios/byzantine-silent.toml --report silent.json
rivenhall-testbed compare lying.json silent.json --max-increase 266ms
```

`compare` prints both p99 values for each load phase and overall. It fails if the overall increase
exceeds `--max-increase`, or if the increase in any phase exceeds that in the first by more than
`--max-growth` (default 50 ms).

The same comparison runs in simulated time, over random placements of 7 nodes in the regions of
`data/regions.toml`. Every node sends 50 messages/s. Links have no bandwidth limit and computation takes
no time, so the figures depend on no hardware.

```
cargo run --profile simulation -p rivenhall-simulation --example liar_latency -- \
  --placements 8 --seconds 4 withhold_acks,delay_frames
```

| Behaviors of the 2 liars | Median increase of p99 | Largest | Placements above the target |
|---|---|---|---|
| `withhold_acks,selective_batches,selective_acks` | 54 ms | 243 ms | 1 of 8 |
| `withhold_acks,delay_frames` | 37 ms | 242 ms | 1 of 8 |
| `selective_acks` | -2 ms | 0 ms | 0 of 8 |
| `withhold_acks,selective_batches,ignore_fetches` | 103 ms | 557 ms | 2 of 8 |

These short runs include the search for a relay, in which each nearer liar that ignores requests costs
its round trip and about 90 ms. Liars that keep changing their victims can cause that search again.
Liars can also [fake congestion or loss](../../docs/design/dissemination.md#limits).

## 21 liars among regional relays

On 64 machines, 21 liars that send, ack and relay selectively gave a p99 of 2.7 s, and a later run did not keep up at all. Their quiet
seconds had about 490 ms, as with 21 silent nodes. In the bad ones, one to seven honest machines lost a core or more to the hypervisor, and
every quorum needs every honest node. A lying flood's 2.0 s were three such machines: the other 60 had 510 to 654 ms.

The simulated runs here use a `LatencyRun` with 22 nodes in virginia, london, singapore and sao-paulo, intervals of 30 ms and the TCP model.
Node k publishes 26,000/(k+1) bytes every 5 ms, and every third node starts to lie after 3 s. The earlier runs had one large sender, and
so no liar with stripes. That hid these faults:

| Fault | Change |
|---|---|
| Only a gap that `f+1` peers claimed led to a lease. A victim near the liar fetches before that, and did so forever. The lease was also for a guessed lane. | **Arrival:** a fetched batch is itself the sample that starts a lease, for its own lane. The fetcher no longer reports late batches. |
| A lease ended after a pause or under congestion, although it carried the only copy. | **Substitute:** it lasts until the source sends again. |
| Honest batches depended on liars' batches that the victims were still fetching. | **Postponement** of a lagging sender's batch whose quorum needs lagging peers |
| Three quarters of a region had to relay, so one with two liars could not exclude a starved node. | **Exclusion** of a quarter, however many have failed |
| Each relay fetched only its own stripes, and only once they were the first gap: one round trip per stripe. | The node whose turn it is fetches the whole gap. |

The p99 in ms from 2.5 s after the first lie, for three seeds. Silent nodes give 410.

| Design | p99 | Fetches in the last second | Kept |
|---|---|---|---|
| Before | 469, 519, 623 | 53, 119, 103 | |
| Lease all lanes of a chain, also for an unproven gap | 406, 398, 532 | 4, 19, 11 | No: more duplicates, and no less code |
| Arrival | 407, 633, 505 | 39, 26, 49 | |
| Arrival and substitute | 401, 507, 506 | 32, 0, 50 | |
| Arrival, substitute and postponement | 390, 404, 404 | 0, 2, 39 | Yes |

At 31 nodes and twice the payloads, one seed, the last second had 501 ms before. It had 476 with postponement alone, 602 with the substitute alone,
536 with arrival alone, 559 with leases for unproven gaps, and 566 with a lease at the first fetch. So no change is enough by itself.

| Other cases, p99 in ms | Before | After |
|---|---|---|
| 64 nodes in 8 regions, 47 MB/s: the seconds from the first lie | 907, 796, 756, 436 | 813, 616, 405, 407 |
| 64 nodes, 100 MB/s: the seconds after 21 nodes fall silent | 1,099, 787, 539 | 1,177, 839, 406 |
| Virginia and singapore cut off from each other, from 2.5 s on | 4,559 | 3,917, and 516 once the whole gap is fetched |
| 1% loss, mean of 7 seeds | 348 | 362 |
| A lying flood, with three starved nodes | 687 | 646 |

The later 64-node runs also include other commits. With 20 ms intervals, silent nodes give 387 ms instead of 415.

### Starved honest nodes

31 nodes, of which five honest ones have between 0.23 and 0.61 cores, redrawn about twice a second. Two pairs of them share a region.

| Design | p99 in ms, three seeds | Kept |
|---|---|---|
| Three quarters of the region relay | 3,529, 4,243, 3,732 | |
| Three quarters of its healthy nodes relay | 2,832, 3,394, 3,601 | |
| A quarter of the region may be excluded | 2,682, 2,681, 1,842 | Yes |
| Also fetch a certificate promptly only if `f+1` peers claim it | 2,257, 2,350, 1,748 | No: liars could delay one honest node's batches by 1 s |
| Instead, only an overloaded node waits for that | 2,694, 2,454, 1,967 | No |
| Instead, no lease from an excluded node | 2,097, 2,538, 2,229 | No |
| Instead, no lease from any unhealthy node | 1,900, 1,988, 1,727 | No: up to 440 ms worse at the first lie, and such a node may have the only copy |

A committee with `f` faulty nodes still runs at the pace of its slowest honest machine. On 64 machines at 00f613c, which has the second design,
21 liars gave a p99 of 11 s at 42,000/s. One honest machine lost 2.1 cores and stayed congested although it relayed nothing. Three more lost about
1 to 1.5 and kept relaying. A lying flood gave 640 ms on that build, which also has a new throttle.

### Failed steps

- Hundreds of certificate requests a second looked like the cause of the collapse. With under a third of them, the p99 fell by only 5 to 16%.
- Postponing for any lagging sender slowed an honest starved node's recovery: 388 against 186 ms in one second of one seed. It now takes over `f/2` lagging peers.
- A first lease of 2 s left duplicates after a relay had been replaced. It is now as short as a probe.
- At first a direct ack could start a lease too. That was withdrawn as a precaution: overloaded relays would make every node send its acks to all.

## Three loosened tests

The redesign in [following](following.md) had changed the limits of three fault tests.

| Test | Loosened | Now |
|---|---|---|
| `r4_unanswered_first_range…` | From 8 ranges to 16 | 8 until a first range has arrived on any chain. Counting per chain slowed ten simulated catch-ups from 14.4 s to 16.0 s on average; this gives 14.1 s. |
| `r6_node_requests_no_new_batches…` | From 10 batches to 40 | 10. A node also follows once pushed batches would exceed its reorder buffer. |
| `r6_relay_that_fails_again…` | An outage of 40 batches instead of 20, and a return after 110 instead of 80 | 20 and 80, with a ninth node and known round trips. With 8 nodes, only `f` claims reach the region during the second outage, and R3 forbids acting on those. The test had changed together with the removal of suspensions, so those, and not the backoff, probably made it pass. The 8-node case remains as a second test. |

That last row was wrong: the released test had found a regression. R3 allows one request for an unproven claim, and only R1's extra second
delayed it. Without the batch, a node cannot see that its relay lags, so every outage of up to a second stalled the region for its whole duration,
and the backoff never grew. R1 now skips that second if the relay has sent nothing since the gap opened. With known round trips, the region's
highest lag in three successive outages was 3, 19 and 18 batches; it is now 3, 3 and 0. The released test passes with its 8 nodes and its limits.
