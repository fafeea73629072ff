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

Still open: an ack that names an unproven incarnation is left out of quorums, although only the named
node's ack conflicts with it. A second attempt that leaves out the `f` nodes that announced last would
remove the delay that this lets liars cause.

## Cost

Without a recovery: two bytes per ack, and one round trip per start.
