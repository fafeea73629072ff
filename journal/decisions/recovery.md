# Recovery from a lost disk

## Problem

A node without its log can vote twice and sign a height twice. The planned protocol had a signed
reply to each announcement, with a nonce, a durable counter, a sender-signed header per chain and
fork proofs; adopted tips that must be reported but never acked; and a rule to leave an acked branch
after checking another, although a node stores only one.

## Options

| Question | Rejected | Chosen, and why |
|---|---|---|
| Freshness of a reply | A nonce in a separate reply statement | The nonce is the low 40 bits of the incarnation, like a Paxos ballot. Any ack that names it is fresh, so the ack is the reply. That removes a statement type, its counter and its B8 check, and replies refresh themselves. |
| The promise | Freeze the acked tip, and keep a second "checked" tip to validate the branch below an opening | An ack that names a higher sender incarnation is no vote. Tips keep moving under B3, there is one tip per chain, and every certificate verifier enforces the promise. |
| Leaving a branch | Store two branches until the opening is checked | The opening's acks prove, without any state, that nothing above its parent's slot is certified. So the node truncates first and fetches afterwards. Below that slot, a difference is evidence or is removed by an earlier opening. |
| Headers in replies | `n` signed headers per reply | None. A tip counts only once the batch is stored or its height delivered, which proves more than a signature. One predicate, `Chain::covers`, serves S4 and S5. |
| Resuming an announcement after a restart | Repeat it from the disk | Always announce a new one. A backup taken during a recovery would otherwise reopen an incarnation that has since been used. |
| Spreading announcements | Flood them | Pull on an ack's unproven claim. A recovering node sends no acks, so peers cannot see what it lacks. |

## Where the plan was wrong

- A liar could sign one height under two incarnations, or open one incarnation at two heights. Neither
  was evidence, so a tip could stay neither certified nor exposed, and S5 would wait forever. Now an
  incarnation must start with an opening, and an opening above another header of its incarnation is
  evidence.
- "Exempt from the window" is not enough: interrupted recoveries stack openings, and with a window of 1
  the storage limit of two windows stopped the third. Raising that limit for all chains loosened four
  memory tests, so the room (8 openings) exists only while an opening is due.
- A recovered node on a forked chain has a tip that may contradict its forgotten vote. Acks therefore
  list forked chains, and are no vote there.
- Peers held the newest ack only in memory, so an old disk went unnoticed after all nodes restarted.
  The newest logged ack of each peer is now part of the durable state.

## What a review found

A second model read the code for attacks after the simulator had passed it. It found no fork, and six
faults that need a liar with exact timing. Each was first reproduced by a test.

| Fault | Fix | Rejected |
|---|---|---|
| Two liars of seven stopped every chain. Each showed a high incarnation to some nodes and used up its rate limit at the others with low ones, so honest acks never counted. | The limit is per connection. | Forwarding every announcement costs `n²` verifications for each lie. |
| A liar sent a recovering node an opening that nobody can ack. It occupied the height of an honest peer's tip, so the recovery never ended. | S4 defers superseded tips, and the chain is unreported meanwhile. | Forwarding the opening loses to a liar that keeps truncating. Abstaining from votes too can leave a later node's adopted tip without a quorum. |
| A replayed opening that a higher one had abandoned displaced that one's ancestors as fast as they were fetched. | `Lineage` | Remembering only the highest opening fails when two are stacked. |
| A batch that was dropped and acked again within one ack interval got no record. After a contradicting certificate, replay panicked at every start. | Any move of a tip signs an ack. | |
| A snapshot that skipped past a contradicted height left the chain unable to cover any tip. | `<=` for `==` | |
| A node with a closed chain halted whenever a peer held the longer branch. | It treats that chain as another node's. | |

## Three limits that were defects

**A forgotten announcement.** Seed 3103000976 (at 5db4a48) announced incarnation 6 to one peer, lost the disk, and
recovered as another incarnation 6 with lower random bits. The peer revealed the first later, and the intact node recovered again.
Had it been signing, it would have halted. That was a documented limit, thought to cost one restart. But a liar can collect such
announcements of several nodes and reveal them together, and over `f` simultaneous recoveries never end.

| Option | Result |
|---|---|
| Recover in place instead of halting | Still an unplanned recovery, and two clones would supersede each other forever. |
| The wall clock in the high bits | One wrong clock brings the defect back. |
| Ignore a higher announcement of the opened count | Peers that recorded it first never vote for the opening. Restarts also raise the count without bound. |
| **Two rounds, each once `q` peers have recorded the previous one** | A forgotten round is at most one above what S2 shows. The simulator now accepts no halt at all. |

The second round waits out the peers' rate limit, so the shortest recovery takes about 600 ms more. Catch-up runs meanwhile.

**Unreported chains.** In seed 30003375 (at 29eaa7a), a node deferred a superseded tip whose fetch was merely late. The next
node to recover inherited that, and each then needed the other's report, as did the sender.

| Option | Result |
|---|---|
| Defer after a timeout | A partition of that length has the same effect. |
| Store the deferred tips, and report once they are covered | A liar's invented tip is never covered. |
| **Defer only behind a higher opening or a full quota, and wait 5 s for `q` reports** | A sender that has not finished its recovery has no opening, so no delay makes its chain unreported. |

The narrower rule exposed a stall that deferral had hidden, in 1 of 33,513 seeds. Honest nodes acked an opening that
overstated its parent's incarnation. It displaced no other branch, so a node that stored one could never cover it.
`Opening::list_tips` now includes the parent as stated. The rule also made unreported chains rare, in 9 of 25,743 seeds, so the
simulator got a liar that causes them (`withhold_opening`): 180 of 31,063.

**The quota.** A recovering node had no room for a peer's tip, and the peers were too full to deliver it, since the node's hold
ended only with its recovery. Two earlier fixes had adjusted the shares. A third attempt, a warning that asked for a larger
budget, rested on the guess that only liars or unequal budgets get there. A seed with neither refuted it: capacities differ by
the size of a checkpoint, 0.3% there. Exempting a recovery from the quota would let liars fill its disk for good.
The node now signs its releases while it recovers, which removes the cycle. Unsigned releases would leave a floor
unprovable after a second disk loss.

The first version stalled 8 of 56,945 seeds. An early release was higher than the lost disk's on one chain, so it replaced
the peers' proofs of their floors. A release now counts only if it covers what is stable. Keeping a proof per chain
would let each liar put `n` statements into every manifest.

## Selectively shown incarnations

An ack that named an unproven incarnation joined no quorum until the proof was fetched. Liars could add that delay to every
batch. At 64 nodes the tally holds 400 ms of acks, less than a distant fetch takes, so by computation they could also stop delivery.
A second attempt now leaves out the `f` most recent announcers, whose incarnations then need no proof. Without the expiry
after a minute, a node that recovered once would stay excluded, and the attempt would fail beside `f` silent liars.

## Cost

Without a recovery: two bytes per ack, and one round trip per start.

## An endless start-up

Seed 6885000192 never finished. A node had lost both checkpoints, and every retired segment was already deleted. Recovery
discarded the manifest only if the damage lay in a retired segment, so it truncated the log, found the same damage and
repeated that forever. It now also discards the manifest if the next record to replay is deleted. The simulator has no
wall-clock timeout per seed, so the campaign only stopped printing; one process per seed under `timeout` identified it.

## An open stall

The next campaign, at d19fc8c, ran 8.4 core-hours, and 1 of about 92,000 seeds failed P6. In seed 9112001182, of 7 nodes, node 3 is
faulty, and node 2 gets an empty disk twice while history is being deleted. It stays at 1 of 5 covered peers, writes its last
record at 7.4 s, and keeps repeating its release. Nodes 1 and 4 have abandoned node 3 and warn that nodes 2 and 3 hold
digests; no disk is full. That is within f faults, so it is a bug. Its cause is not known, and the seed is not yet in `failed-seeds.txt`.

The cause was in the fetcher. Node 2 stored one branch of chain 3 beyond the window, and its peers had acked the other. The check
for room also suppressed the request that exposes a fork, although that batch is only compared. A recovering node signs no ack, so no
peer could notice either. Such requests are now exempt. Each seed also has a timeout now, which names it.

## Covering each chain on its own

That seed was one of a kind. An ack counted only if all its tips were covered in one scan, and was replaced every 3 s, so any
way to obstruct one chain blocked the node. The escape was to finish with the chain *unreported*. A liar's claim or a second
disk loss spread that state to an honest sender's chain, whose own recovery then lacked `q` reports for good.

| Option | Result |
|---|---|
| Finish without the obstructed chains | Publishing would break P4, and more chains would be unreported. |
| Allow unreported chains only with proof of a faulty sender | An unackable opening is no proof. |
| Report a superseded tip by its signed header, without the body | A liar can then make honest nodes report a batch that the honest sender can never fetch. |
| Forward the opening, so that the peer's tip drops | The sender shows that peer a higher opening first, every time. |
| **Ask the peer for its tip's ancestor below the opening** | The opening proves that nothing above its parent has a quorum of votes, and that stays true when a later opening revives those batches. So the bound only falls. |

With the last, every honest report can be covered, and deferral, its 5 s timeout and the retargeting are gone. The unreported
list stays in the encodings, because old certificates are signed over it. A covered chain is now remembered, so the chains
need not be covered at one time. A node also delivers what its reporters had of forked and superseded chains, which it did not before.

Listing the ways in which a tip can stay out of the log found three more stalls, none of which a seed had reached:

| Stall | Fix |
|---|---|
| The node's branch is shorter than the reported one, but fills the window of bytes. The exempt fetch covers only a longer one. | It sends its header to the peer, which needs no room on either side. |
| The same at a peer whose vote a settling node's tip needs | The same probe, to all peers |
| A stored opening overstates its parent's incarnation. It keeps out an acked opening that it does not supersede. | It is not stored. |

The price is at small budgets. Deferral also covered a full quota; now superseded batches get a second quota, and liars that
fill both delay the recovery until the budget is raised. An unlimited exemption would let them fill the disk for good.

Shares of held space then added a stall. Nodes stop acking a flooding firm at different heights, so a recovered node adopted a
tip that no quorum would ack, and never published. It cannot tell whether it had delivered that tip, so ignoring the chain breaks P4.
Acking whatever `f+1` nodes have would let liars and the largest honest disk decide every share. Peers now exempt the tip of a
node that probes, if it is of another firm, and only outside the reserve. Two colluding firms can thus reduce the others to their reserves.
