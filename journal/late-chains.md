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
wait until the victims have them, which is what the [leases](../docs/relays.md#fetching-gaps) of rule R6 are for. The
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
Liars can also [fake congestion or loss](../docs/relays.md#limits).
