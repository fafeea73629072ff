# Producer state and duplicate digests

## Problem

The first version kept every needed fingerprint in memory, per firm and producer name, and never
dropped a producer. With one node of a firm silent, each message of its siblings stayed in memory
and in every checkpoint, which the engine's thread encodes. Thirty seconds at 50,000 messages a
second are up to 1.5 million fingerprints: 48 MB before any overhead. The limit is 100 million.

## Fingerprints

| Option | Verdict |
|---|---|
| Recent ones in memory, older ones on disk | Not built. Two search paths, and the disk one would almost never run. |
| None in memory | Chosen. Each chain keeps each producer's highest number. A batch above its siblings' numbers has no copy and reuses no number. Any other waits for a search on disk. |

The search needs each run's predecessor in its chain to decide D2, so delivery records now carry the
runs of all firms, not only of the node's own. That is about 36 bytes a run in the log and again in
the index, or 3.5% at one 2 KB message a run (computed, not measured). In return a snapshot is derived
from indexes alone, without reading a payload. The rule's "highest released number" disappeared.

## Expiry

The original rule had each node drop producers by its own clock, and evaluate rejections again
afterwards. Two honest nodes then hold different state at one position, so they cannot attest it, and
one firm's wrong clock decides about another firm's producers. Now a header carries its sender's
expiry time, and a batch with an older producer is malformed.

A producer is dropped once every delivered header of its firm has expired it. Expiry times never fall
along a chain, so every undelivered batch of the firm that uses the producer is malformed. No verdict
of D2 or D3 can therefore depend on dropped state, and there is nothing to evaluate again. `requires`
names only named producers, which are never dropped.

The lifetime fell from 24 hours to 20 minutes: a million producers an hour would otherwise be 24
million entries. That makes a wrong clock easier to confirm, so the expiry time now moves only just
past the newest existing producer that is due. A clock that is a year ahead ends the current
producers, and not those of the next year.

## Limits

They were to be judged in the batch's causal past. That takes the siblings' headers at old heights,
which is unbounded memory if the sender keeps its dependencies old. A node judges by what it has
delivered. That state includes the causal past, and the counts before a batch only fall as it grows.
So whatever the sender or one honest node accepts, all honest nodes accept in the end.

A first draft counted only a chain's delivered producers. That count rises with deliveries, so one
honest node could ack a batch that the others never would, and a recovering node waits for such tips.

The committee's limit says nothing about a disk. With a small budget, the digests of one abandoned node's
siblings filled every disk first, and no command could free them. Three remedies were considered.

| Option | Verdict |
|---|---|
| Drop the digests on abandonment | The silent node may hold a copy, which some nodes would then show twice. |
| Every node stops acking at a part of its own budget | Honest nodes would again differ for good on one batch, and a liar could stall recoveries. |
| The sender refuses at a part of its own budget | Chosen. It stops only the firm that can start the node. |

That let two faulty nodes of one firm fill every small disk, so the second option was added later, at 10/32 against the sender's 6/32.
The objection to it was wrong: on a full disk honest nodes also stop acking at different batches, and then on every chain.

## Measurements

`cargo run --profile simulation --example producer_state`: 64 nodes, one message a run, one run of the
program. The machine had about three runnable threads per core, so the times are upper bounds.

| Case | Replica time a message | Checkpoint | Encoding |
|---|---|---|---|
| 6,400 producers, 768,000 needed digests | 491 ns | 189 kB | 0.29 ms |
| 6,400 producers, 1,536,000 needed digests | 400 ns | 196 kB | 0.21 ms |
| 512,000 short-lived producers after 30 min | 454 ns | 12.1 MB | 43 ms |
| 1,024,000 after 60 min | 579 ns | 12.5 MB | 47 ms |

The process peaked at 72 MiB. The earlier version was not timed.

## An expiry time in the future

If a client and its node share a clock that is days ahead, the node expires that client's name, and with it every name of the coming
days. The expiry time cannot fall, because dropped producers would return. Limiting its speed by the monotonic clock fails for the first
expiry and after an idle week. So the refusal states the expiry time, and the client takes it as the creation time of a name that it has
not used yet. Such producers are dropped only once the clock has caught up, and count against `max_producers` until then.

## Memory in the soak

The soak has about 400,000 live producers. It failed with a peak of 559 MiB, and its median p99 grew from 107 to 135 ms. Ascending keys
leave a `BTreeMap` half empty, each move of the base held two more copies, and the engine encoded every checkpoint. Producers are now in
sorted pages that clones share, and maintenance encodes a clone of the state. The two changes were not measured apart.

| Run | Producers | Peak memory, MiB | Median of each second's p99, by third, ms |
|---|---|---|---|
| Before, 12 minutes | 403,000 | 355 | The publishers fell behind |
| After (as in 9bc75b9), 60 minutes | 1,008,000 | 378 | 63, 69, 68 |

The short run did not reproduce the 559 MiB, so the table does not prove that these changes removed it. The host may explain the growth
of p99: each short-lived publisher waits for one receipt at a time, ten times a second, so a virtual machine that loses 20% of its time to
its host brings it to its limit. The passing run lost 0 to 12%. A first attempt on one that lost up to 34% was stopped after 4 minutes.
