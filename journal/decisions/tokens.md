# Tokens

[Takeovers](takeovers.md) are the first half of [ownership](ownership.md). This is the second: O1 to O3, O8 and O9. It replaced reservations,
leases, the limits on fingerprints and G7, which had caused 38 bugs and still allowed two contents under one number.

## What the first patch showed

It had O1 to O3 without snapshots, one namespace per firm, and 15 failing protocol tests. Of seeds 0 to 999, 988 had passed when it was stopped.

- **A handover must not cost time per token.** A liar can sign two a second. Tokens with one owner and one source formed a group, so a handover
  reassigned groups, and a merge moved the smaller one.
- **A token remembers the batch that assigned it.** The patch forgot that once a delivered batch of its owner depended on it.
- **The header marks a control batch,** because `is_opening` would otherwise match a batch of transfers.
- **The owner acts on a request before it is certified.** That saves delays, and a transfer is safe whoever asks for it.
- **Only the trigger's inputs change** in the takeover code: awaited owners replace awaited checks.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How is the table stored? | A paged map from token to set, and union-find over the sets. A checkpoint's clone shares the pages. | The patch's groups with member sets, which hold each token twice and are copied whole. One scan per handover, which a liar with a million names could repeat twice a second. |
| When does a token forget its source? | Never. Sets merge only at a handover. | At the owner's next batch. A snapshot would then need every header, and two tables could not be merged. |
| How do two snapshots merge? | Per token. Its assignments are causally ordered, so the one whose source the other position lacks is later. | One part per firm. A node can be ahead of a snapshot on one chain of a firm, and behind on another. |
| How does a base advance? | Runs give the creations, as before. Only batches without messages are loaded, and applied in causal order. | A field in each delivery record, which changes released indexes and archives. Transfers in the header, which would inflate certificates. |
| What if a liar's release is not causally closed? | The base stops before the transfer that depends on something beyond it. | Closing the position upward. The floor would then exceed what that liar has signed, and no recovering node could prove it stable. |
| Where is an unnamed producer's node? | In its name, `~NODE:TIME-RANDOM`, which no release accepts, and in six bytes of its key | Hashing names to nodes, with clients that search for a fitting name. They would need the firm's size, which epochs change. |
| Who owns the producers of earlier releases? | One token without entries, which a handover moves | The namespace's owner. Each new name at a sibling would move them all. |
| When is an unnamed producer forgotten? | As before, once all chains of the firm have expired it. A node refuses one that its owner has expired. | The design's O9, by its owner and its namespace's owner. Expiry would no longer remove a prefix of a sorted map. The price: a blocked fork keeps its firm's expired producers until a seal. |
| When does a retry wait for a probe (O8)? | Before its comparison, for a named producer of a firm with siblings. It requests the token meanwhile. | Only after a conflict, which needs a second exchange with each driver. That would save a retry one round trip. |
| How does a stopping node transfer? | One entry, `Token::All`, which moves what a handover would. It waits for the queued messages, other than those that lack a token. | One entry per token, which is 4,000 batches for a million names. |
| How is a firm's quota of names counted? | A counter of creations in the owner table. They all need the firm's namespace, so no concurrent delivery changes it. | Counting the table's entries: a concurrent transfer of a legacy name could then keep a signed batch from every ack. A quota per chain, which `k` nodes could exceed `k` times. |
| Which quotas does a released committee get? | None. Its firms keep their shares of `max_producers` until a committee change adds one, and its digest and file stay as they are. | A default, which would raise the minimum budget of existing nodes. |

## Wrong guesses

- **Comparing the owners of running replicas** at equal positions failed in seed 353. A replica counts its own unsynced ack in a quorum, and may
  lose that delivery with the power. The check now uses durable states.
- **Exempting every firm with evidence** from the simulator's progress check hid little, but was not enough: in seed 179, a liar that owned the
  namespace kept announcing recoveries, and so superseded each handover. A producer is now exempt only while its next token is with a forked chain, or
  with a liar that announces. Firms whose liar takes over honest chains remain exempt, as the design says.
- **Storage tests that gave each node a new name** serialized on the namespace, and so no longer produced their concurrent batches.
- **A transfer of all tokens was checked like any other.** A node that stopped twice signed a second one behind the undelivered first, which no peer
  ever acked. The simulator's planned stops found it in about 1 of 500 seeds. It now needs no token.
- **Requesting a token while a requirement was missing** let a client that retried at each sibling move the token in circles.
- **A retry that waited for its original** was never woken if a handover dropped that. A reopening now wakes all sessions.

## What was checked

- Each mutant of O1 to O9 fails a protocol test.
- 26 earlier reproductions of bugs with producers, recoveries and stops pass, and so do the scripts of the six closed known issues. One needed a change:
  the consumer of `returning_node_waits_for_waiting_consumer` is now shown the late message, so its output must be read before it commits.
- The quota's tests use 2 to 10 names. A million were [tried once](../measurements/checks-of-tokens.md#a-million-names-for-one-firm).
- `scenarios/local-publishers.toml` ran only on a machine with a load average of 150, where it did not drain. How many takeovers an overload causes is unknown.

## Open

- **A superseded node publishes nothing until it has its backlog.** Its next batch depends on the handover, and its tokens return in a batch
  of the sibling, which depends on all that the sibling has delivered. Clients use that sibling meanwhile.
- **A full window and 8 pending openings** end a chain's progress, because no further opening is stored. Only a faulty sibling has caused that.
- **A restarted node's namespace** stays with its sibling until the first unnamed producer needs it, which costs that one a move.
