# Attested snapshots

## Problem

Once peers delete, an empty disk cannot replay the history. It needs the producers' numbers and the
needed fingerprints at some position, from peers of which `f` lie. Without a total order, no two nodes
have a checkpoint at the same position.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How does a peer derive a position? | Forward from one base snapshot, over the runs in delivery records and outline files | Backward from the current state: dropped producers cannot be restored. Fixed positions at range boundaries: an idle sibling's last boundary is old, so almost every digest would be needed. |
| Must a position be causally closed? | No. A chain's part depends on its firm's heights alone, and a served cursor is closed anyway. | Checking closure takes the headers first, and lets one liar's floor spoil every attempt. |
| What starts a transfer? | Any lagging node polls, and skips only what it has released before | Detecting that fetches fail. With archives they never fail, and the node would replay terabytes. |
| What proves the released heights? | `f+1` peers' statements, or one ack of the node | Either alone. The simulator showed last acks that reach fewer than `f+1` peers. As for the ack, peers forget it at a restart, and after a first disk loss the node reports less until its consumers commit. |
| What happens to an old disk's log? | It stays. Each chain below the position appends one skip record, which the index sees as a delivery. | Requiring cursors to cover the old deliveries too. A named consumer may be behind them. |
| How is the installation atomic? | The base file is written first, and start-up appends the missing skips | One record for all chains, which every index would have to understand |

Keeping the old log has one trap. A message that the node had delivered can have a copy among the
skipped ones. Every served cursor covers that copy, so the node must hide its own, and no delivery
ever linked the two. The installation searches for such pairs while deliveries pause.

Header signatures are outside the attested digest. A lying sender can give each node a different
valid signature, and no `f+1` digests would agree.

## Wrong guesses

- A base exactly at the log's floor needs the last second of digests from every deleted segment, and
  at peak a segment lasts less than that. The base now runs up to eight segments ahead.
- Offering the base as the floor would strand a node: shards are deleted as the stable heights move,
  before the base follows.
- A restarted peer first stated its stable heights as what a silent node had released. Those differ
  between peers and can trail their floors, so a disk loss together with a restart of all peers never
  recovered. The manifest now keeps each peer's released heights.
- Those heights alone convince a node only if `f+1` peers state them. In the simulator, one peer had
  the last ack, and an abandoned peer rejoined at its floor, so two of three floors stayed out of reach.
  The manifest now also keeps the signed progress of the last ack that raised them. After an earlier
  disk loss, that one ack can be lower on some chains, which then still need `f+1` statements.
- Outline files were deleted only as a whole. A test showed that an idle firm's last empty batch, on
  which nothing ever depends, keeps a file. Files are now rewritten without what is released.
- The base first moved as far as it took to delete an outline file. After a burst, a real-node test
  then recovered with no replay history at all. It now stays near the log's floor.
- With about one message a batch, the signed header dominates an outline: roughly 250 bytes at 16
  nodes, by computation. Twenty disk budgets of absence would not fit, so a node with an archive saves
  no outlines and reads them from there.
- A skip first counted everything delivered as released. A chain that was already beyond the snapshot
  then lost its consumers' hold, and could be deleted unread. A skip now releases nothing by itself.

## A false floor lost data

The position was first bounded only by what the node had released, on the guess that a late one costs
only replay history. But the node's copy of an unstable batch is also an absent member's, and a
skipped batch of an open range cannot be restored. In a test of seven nodes, one false floor and
successive disk losses left the absent member without five messages. At four, two losses suffice. No liar is needed
for the skip: a peer that loses its base offers its checkpoint, and one such floor moved the position.

| Option | Result |
|---|---|
| Try the earliest position, and a later one after a timeout | Where the liar's attestation is needed, it withholds that until the position is late. |
| Prove stability with each member's signed ack | Exact, but peers would have to store `n` acks durably with each floor, and abandonment has no such proof. Not built. |
| Restore open ranges | Needs storage for batches below a skip. Not built. |
| Never pass what `f+1` peers call stable | A liar that tells each peer another release leaves every honest floor unproven, and blocks a recovery within `f` faults. |
| **The same, unless over `f` floors stay beyond that among `2f+1` offers** | Liars alone cannot trigger the exception. Without it, at most `f` floors are excluded, so `f+1` of `2f+1` honest ones remain. |

The exception is the remaining hole. Unsigned offers cannot close it: honest offers after a liar has
equivocated and fallen silent look the same as a liar's offer during an honest member's absence.

That count assumed that every honest peer can attest. In the simulator, a peer with an early floor did
not, and the node stalled one batch below a floor that it had excluded. The exception now also applies
after 30 s without a chunk.

A recovered peer knows nothing of an absent member's releases, so each disk loss would remove one of
the `f+1` claims. Its floor therefore counts as its claim.

Ranking floors by their sum let a liar offer zero on every chain but one, and sort first. At seven
nodes that cost 30 of that chain's 30 replayable messages. Floors are now ranked by their excess over
the `f+1`-th highest floor of each chain.

A recovered node also could not tell that its own snapshot was stable. In a 21-minute run on 16 machines, one liar stopped
delivering, and six later replacement disks showed `MissingShards` to the end. Offers now state what every node has released,
and the node adopts what `f+1` of them confirm, up to its snapshot. Adopting `stable` instead would hide batches that
a peer has given up by abandoning their holder.

## Termination

After the fixes above, 41 of about 93,500 seeds still stalled. The guess was a recovering node beside rejoined peers. All five
that were traced had no disk loss. An abandoned node ran with `--rejoin` beside `f` silent liars, so it had `2f` offers,
one too few for the exception. With `--rejoin` it also showed no warning.

The selection had grown one condition per seed. It is now three limits and one timer, and [`selection.rs`](../../crates/rivenhall-protocol/src/replica/snapshots/selection.rs)
lists the outcome of every case. The last case is a warning, so a blocked transfer no longer waits silently.

| Question | Choice | Rejected |
|---|---|---|
| May a node pass what is stable with `2f` offers? | Only with `--rejoin` | Always: a liar and one honest peer would move the position during a member's absence. |
| When does it ask for `--rejoin`? | If an honest floor is beyond its release, or after a minute with a floor excluded | Comparing floors with its deliveries, which hid a consumer's hold |
| Does it need a snapshot if only `f` floors are beyond it? | After 30 s without progress, if the peers that lack shards make that `f+1` | After any stall: one liar could then ask the operator of a full node to skip messages. |

The last question arose once the simulator let only some peers abandon a node. With a damaged shard at another peer, 7 of 34,168 seeds stalled.

## Limits

A lying firm can force one search over all its needed digests for each of its batches. That runs off
the engine's thread, and delays that batch and whatever depends on it. A liar's request for a late
position costs a peer one pass over its retained indexes. Neither was measured at scale.

## A false warning of missing shards

What all nodes had released was adopted only while a snapshot was installed, and only as far as the node's own consumers had
committed. The warning therefore showed until they did, and after a restart before that, until the absent member returned.
Saving the heights would leave a window after the installation. A node that misses shards now keeps polling for offers
instead, and the search for missing shards ignores its own consumers.

The exception to stability, and floors as claims, were [removed later](../bugs/successive_disk_losses.md).
