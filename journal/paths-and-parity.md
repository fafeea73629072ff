# One or two paths across regions, with or without parity

## Problem

Firms pay for bytes across regions, and the goal without faults is at most 10 times the payload. A second path could hide a lost packet, a starved relay
and a liar at once, and then make the [datagrams](packet-loss.md) unnecessary. The [first comparison](dissemination.md#results) was invalid, because the second copy used up the
budget for duplicates.

## Method

[`measure_goals.sh`](../experiments/dissemination/measure_goals.sh) runs `scale_collapse` once per cell: 64 nodes of 3.5 cores, 50,000 messages a second with
60,000-byte packets, or 10,000 with 1,500-byte ones. Faults start at 2 s. The model gained three things for this:

- **Padding.** The windows between partners are open at the start, as on a committee that has had light load. Any other connection opens its own from its first batch on.
- **Parity,** with the production layout, from a second after a connection's first batch. Senders know the true loss. Each further datagram of a write costs
  15 µs at each end, which is an estimate. A link update with a sequence number or an echo now takes a datagram too, or a lost segment would end the credit of a working link.
- **The 90th percentile node,** at which the goals are stated.

On the second path, the next exit forwards what it gets to its own partners, which announce it. The versions are from before the merge with tokens.

## Under loss

Each cell has the p99 in ms at the 90th percentile node in the worst and in the last second, and then that second's bytes across regions per payload byte.

| Loss; packet bytes | Goal | One path | **One path, parity** | Two paths | Two paths, parity |
|---|---|---|---|---|---|
LOSS
**Parity beats a second path, so it stays.** At 1% it is 90 to 200 ms faster for about the same bytes. At 0.1% with large packets they are equal. Two paths
add nothing to parity. TCP alone also meets the goals in this model, but on [real machines](packet-loss.md#parity-against-tcp-alone-on-64-machines) it took 535 to 1,723 ms.

## Other faults

The same cells. Parity is on where there is loss.

| Case | Goal | **One path** | Two paths |
|---|---|---|---|
OTHER
