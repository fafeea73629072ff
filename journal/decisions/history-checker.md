# History checker

## Problem

A run on 1,000 machines with 3 million messages makes 3 billion observations. At 16 bytes each, a central checker would have to
collect 48 GB, and the budget is 32 MiB. So each stream has to be checked where it is made, and agreement has to be decided
from digests. Two legal behaviours make correct subscribers differ, and defeat a plain digest per chain:

1. A retry can certify two copies with different IDs, and subscribers are shown either one.
2. A message with an unknown outcome may or may not be delivered, so the publisher cannot state the expected digest.

Only the chosen options were built. The sizes of the others are calculated.

## Agreement on IDs (P2)

| Option | Result |
|---|---|
| One digest per chain | False alarm at the first racing retry |
| Digests per producer only | No false alarm, but IDs and receipts are never checked |
| Runs of (chain, sequence) to (producer, number) | Exact, but one run per message once two producers share a node, as after every failover |
| Set-reconciliation sketch | Exact, but about 16 bytes per duplicate and subscriber: 2,000 duplicates use the whole budget |
| Local log, second round over the union of all gaps | Exact, but needs disk, and every machine alive for a second exchange |
| **Blocks with a digest of sequence numbers and one of contents** | One round, fixed size; exact in small runs, and says how many blocks it compared only in part |

The digests are sums, so blocks merge pairwise when a chain outgrows its limit, and the receipts of all publishers merge into
one more observer. They have 32 bits because there are two million pairs of subscriber and chain or producer; 64 bits would add
12 MB and exceed the budget.

## Unknown and refused messages

The first design had each subscriber list the offer numbers that it skipped. Under overload that is one range per burst of
refusals, times 1,000 subscribers. It is unnecessary: a message requires its predecessor (D5) and a client never reuses the
number of an unknown message, so the delivered unknown messages are a prefix. The subscriber's count selects the prefix, and
the publisher can compute its digest.

## Causal past

A full vector has 1,000 entries and does not fit a 2 KB payload. Differences from the previous message are lost when that
message is refused, and are unbounded after a pause. The payload instead names the 32 producers read most recently. It names
(producer, producer sequence) and not message IDs, which would raise false alarms for a subscriber that was shown the other
copy. With more than 32 producers the check is thus a sample, biased towards the dependencies most likely to be in transit.

## Latency

The completion time of a message is a maximum over subscribers, so per-subscriber histograms cannot give it; a common sample
can. Keys would be most of a sample's size. Since a subscriber receives a producer's messages in order, the index in a
per-producer list identifies a message, and an entry is one varint of at most 4 bytes below 268 s. Receipt latency uses the
same sample and no histogram, so that the two figures describe the same messages. A sample can miss a rare outlier,
so each subscriber also keeps one coarse histogram of all its messages.

## Measurements

One AMD EPYC core, beside other builds; 2 KB payloads, 64 producers, 32 entries of causal past. Median of 500 rounds of 64
messages, three optimized runs.

| | Optimized | Dev profile |
|---|---|---|
| Create a payload | 1.46, 1.51, 1.49 us | 6.9 us |
| Check and record a message | 0.60, 0.63, 0.63 us | 8.8 us |

The checksum is XXH3 because BLAKE3 alone takes about 2 us for 2 KB, and the checker looks for bugs, not for forgeries aimed at
itself. Summaries at 1,000 nodes, producers and subscribers: 26,657,028 bytes.
