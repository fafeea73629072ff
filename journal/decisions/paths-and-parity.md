# One or two paths across regions, with or without parity

## Problem

Firms pay for bytes across regions, and the goal without faults is at most 10 times the payload. A second path could hide a lost packet, a starved relay
and a liar at once, and then make the [datagrams](packet-loss.md) unnecessary. The [first comparison](dissemination.md#results) was invalid, because the second copy used up the
budget for duplicates.

## Method

[`measure_goals.sh`](../../experiments/dissemination/measure_goals.sh) runs `scale_collapse` once per cell: 64 nodes of 3.5 cores, 50,000 messages a second with
60,000-byte packets, or 10,000 with 1,500-byte ones. Faults start at 2 s. The model gained three things for this:

- **Padding.** The windows between partners are open at the start, as on a committee that has had light load. Any other connection opens its own from its first batch on.
- **Parity,** with the production layout, from a second after a connection's first batch. Senders know the true loss. Each further datagram of a write costs
  15 µs at each end, which is an estimate. A link update with a sequence number or an echo now takes a datagram too, or a lost segment would end the credit of a working link.
- **The 90th percentile node,** at which the goals are stated.

On the second path, the next exit forwards what it gets to its own partners, which announce it. These runs precede the corrections of subscriptions and stripes after the [fourth set of machines](../measurements/reference-runs.md).

## Under loss

Each cell has the p99 in ms at the 90th percentile node in the worst and in the last second, and then that second's bytes across regions per payload byte.

| Loss; packet bytes | Goal | One path | **One path, parity** | Two paths | Two paths, parity |
|---|---|---|---|---|---|
| 0.1%; 60,000 | 500 | 427; 427; 8.3 | 384; 364; 14.2 | 390; 376; 14.1 | 386; 367; 24.5 |
| 1%; 60,000 | 700 | 550; 514; 11.3 | 383; 366; 17.9 | 477; 460; 15.7 | 383; 366; 30.9 |
| 0.1%; 1,500 | 500 | 466; 421; 11.9 | 374; 360; 14.6 | 408; 387; 17.1 | 374; 359; 23.3 |
| 1%; 1,500 | 700 | 684; 582; 16.3 | 382; 359; 17.2 | 648; 565; 20.5 | 385; 360; 27.3 |
| 0.1%, and 21 silent | 1,000 | 1,367; 619; 6.9 | 1,391; 500; 11.7 | 1,228; 586; 8.4 | 1,412; 500; 14.8 |
| 0.1%, and 21 dropping liars | 1,000 | 1,079; 459; 13.7 | 1,055; 706; 25.4 | 920; 410; 13.3 | 1,015; 393; 25.2 |

**Parity beats a second path, so it stays.** At 1% it is 90 to 200 ms faster for about the same bytes. At 0.1% with large packets they are equal. Two paths
add nothing to parity. TCP alone also meets the goals in this model, but on [real machines](packet-loss.md#parity-against-tcp-alone-on-64-machines) it took 535 to 1,723 ms.

## Other faults

The same cells. Parity is on where there is loss.

| Case | Goal | **One path** | Two paths |
|---|---|---|---|
| No fault | 450 | 383; 381; 7.6 | 381; 380; 14.0 |
| 3 nodes with 1 core for 3 s |  | 652; 376; 8.9 | 474; 376; 13.6 |
| 1 node paused for 3 s | Within 10% | 678; 367; 8.0 | Not run |
| 21 silent | 750 | 1,460; 500; 6.5 | 1,415; 499; 8.4 |
| 21 liars take credit and send nothing | 750 | 1,424; 519; 7.3 | Not run |
| 21 liars ack, and forward and serve nothing | 750 | 1,022; 390; 12.7 | 937; 394; 13.0 |
| The same, on all links of one node | 750 | 1,717; 431; 12.6 | Not run |
| That node itself |  | 2,523; 1,941; 12.6 | Not run |
| 13 such liars, 0.05% loss, a region paused for 5 s: the last of the other nodes | 1,500 | 893; 414; 27.2 | 1,490; 409; 26.9 |
| The last node of that region, until 10 s after its return | Current | 10,664; 1,622; 27.2 | 12,701; 2,214; 26.9 |
| A jump from idle | 1,000 | 386; 386; 7.6 | 384; 383; 13.9 |
| The same on new connections |  | 562; 383; 7.6 | 682; 380; 14.0 |
| 100,000/s for 10 s, on 2.6 to 3.8 cores | Drains in 5 s | 397; 365; 7.7 | 404; 366; 14.1 |

The returning region is [now current after 8 s](lying-links.md#one-silent-peer-stopped-a-catch-up).

**One path is the default.** It is the only one within 10 times the payload, and takes 0.11 cores less. A second path does not shorten the onset of silent or lying nodes,
because with a third of the nodes faulty, both paths of many feeds fail. It does hide a starved relay, which is the usual fault of
[real machines](../measurements/reference-runs.md). So it stays as `protocol.second_path`.

## After the corrections

The same cells on 843448c2, which subscribes more sparingly, stripes from 64 KiB, and relieves a sender that lags.

| Case | One path | Two paths |
|---|---|---|
| No fault | 379; 376; 7.7 | |
| 3 nodes with 1 core for 3 s | 558; 371; 7.9 | 534; 370; 13.9 |
| 21 silent | 1,247; 494; 5.1 | |
| 21 dropping liars | 921; 409; 9.1 | |
| The same with 0.1% loss | 938; 413; 17.4 | |
| The same on all links of one node, without loss | **2,309; 2,234;** 10.8 | |

**The second path has lost nearly all of its gain,** and one run on 64 machines showed none, because a starved sender set the p99 there. The setting is deleted, and [a patch](../../experiments/second-path.patch) restores it.

**The last row was a regression, [since fixed](starved-beside-liars.md).** It was 431 ms in the last second. The lag stays at about 2.2 s at every node, and 201 messages were incomplete 2 s after the load.
My guess, which I have not traced, is that these are the eclipsed node's own messages: it lags, so it now leaves their distribution to its lying links.
