# One apply function and one durability rule

## Problem

B1, B3 and B5 each say "durable before it leaves". Comparable systems have forked after a crash
because one path forgot that, or because recovery rebuilt the state with other code than the running
node used.

## Options

1. Each output names the record that it depends on. This releases outputs earliest, but every new
   output is a chance to name the wrong record.
2. The state changes only when a sync completes. Nothing can leak, but storing, acking and delivering
   a batch would take a sync each even when all three are possible at once.
3. **The state changes at once, and every output waits for all earlier records.** `Outbox` is the only
   way out of the replica, so the rule is in one place.

Option 3 was built. Its cost is that a fetch request or a refusal waits for a sync that it does not
need, at most one group commit. It relies on the log keeping a prefix after power loss, which
recovery gives by truncating at the first torn record.

`DurableState::apply` is the only function that changes chains and producers, in a running node and
in a replay. The one exception is `extend_acked_tips`: checking a batch needs the producer numbers of
the batch before it, so the tips move while they are checked, and the ack record that follows repeats
the move in a replay.

## Salted leaves

With fingerprints as Merkle leaves, a message's proof would contain its neighbour's fingerprint. An
instruction has little entropy (an account, an amount), so the auditor could confirm a guess. Each
leaf is therefore hashed with its own salt. Salts come from one 32-byte value per batch through
BLAKE3's extendable output, and that value is derived from the signing key, so the state machine
needs no randomness. The cost is one and a half compressions per message, beside 33 for a 2 KB payload.
