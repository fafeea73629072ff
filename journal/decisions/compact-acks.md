# Compact acks: a dictionary of tips per connection

## Problem

At 64 nodes an ack has 2.7 KB, of which 2.3 KB are tips. A node receives 6,300 a second: 17 MB/s beside 100 MB/s of payload.

## Options

Only the last was built.

| Option | Result |
|---|---|
| The difference from the signer's previous ack | Under load nearly every chain has a new tip in every ack, so it saves nothing when it matters. |
| Omit digests, and let the receiver take them from its headers | The smallest, also across regions. But an ack can overtake a batch, and its signature cannot be checked while one header is missing. That needs a buffer of unverified acks, a timeout and a request for leaves, and a liar who withholds one batch delays the votes for every chain. |
| A dictionary of the tips that the connection has carried | Chosen. It depends on no protocol state and has no failure case. A lying signer can only evict entries. |

## Sizes

These follow from the encoding. An ack whose tips are all known has under 0.5 KB, which a test checks against the full size,
and each new tip adds 36 bytes. A relay that forwards seven signers sends each tip once, so its acks average 0.8 KB.

A connection that carries one signer gains only for idle chains, and with none it loses 65 bytes per ack. That is the case
between regions, where acks at 10 ms intervals therefore remain up to 1.2 times the reference payload. Collecting a region's
acks at one node first would remove most of that, for one more hop.

A dictionary has 32 slots per chain up to 64 nodes (96 KiB), and four from 257 nodes on. A connection that carries one signer has
one. At 1,000 nodes, both directions of all connections take 132 MB. The [log](../measurements/scale.md#acks-in-the-log) uses the same encoding.
