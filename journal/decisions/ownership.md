# Producer ownership

This is the design as it was decided. [takeovers](takeovers.md) says which parts exist, and where they differ.

**Recommendation: give each producer one owner chain.** A number then has at most one certified message, even if its whole firm lies. Timers only start takeovers.

**The price:** a lying node can stop its own firm until epoch changes remove it and seal its chain (M9). That affects only progress.

## Rules

**O1.** A *token* is a producer, or a *namespace* of unused names. Each node initially owns the namespace of unnamed producers that name it. All other names form the firm's namespace, initially its first chain's. Message 1 needs the namespace, and makes its chain the producer's owner.

**O2.** A batch is well formed only if, in its causal past, its chain owns each token that it uses or transfers, and each number is its producer's next.

**O3.** A node that lacks a token puts a request in its own chain. The owner sends what it had queued, then a *transfer*, serving requesters in turn. The recipient uses the token after delivering that.

**O4.** A chain's *writer incarnation* is separate from its node's voter incarnation (B8). It consists of epoch, round, writer and a fresh nonce. Any node of the firm may announce one, in a single round, and sign one opening for it (S3, S5). A recovery records the writer incarnations that its reports name.

**O5.** A sibling's opening is a *handover*. It gives its signer every token that the chain owns in the handover's causal past. Only an opening can follow it. A current node whose request is certified *takes over* if the owner sends no ack for 500 ms, or no transfer for 5 s. It also replaces an announcement that stays unopened for 2 s. Timeouts double with each attempt.

**O6.** A superseded node keeps voting, and ends its streams with unknown outcomes. Once the handover is delivered or overdue, it opens a new incarnation, as after a recovery. No message or transfer is sent or acked before its opening is delivered. A receipt needs its batch's digest confirmed, not its height.

**O7.** Evidence (B7) accuses the signer, and counts as that node's report. A forked chain gets votes only for handovers. A peer that has recovered since learning of the fork neither reports nor votes there.

**O8.** Any node answers a confirmed number from its log, without the token: with the original receipt, or a final `SEQUENCE_CONFLICT`. It compares again when a token arrives. It refuses only unsigned messages; a signed one gets a receipt or stays unknown. It names a next number or a gap only after a fresh probe (C1).

**O9.** Delivery records and snapshots hold each token's owner, and the batch that assigned it. A producer counts against the chain that created it. An unnamed one is forgotten once its owner and its namespace's owner have expired it. A token's recipient adopts the expiry time.

**O10.** A new voter gets its own namespace. A sibling takes over a leaving node before its removal. The seal names a sibling that owns whatever that chain owns or later receives.

A firm with one node never transfers. Two instances of a producer alternate, and each number goes to the first.

## Argument

**One branch per chain.** S5 holds for a lying sender, and competing siblings can do no more than one liar. Every opening therefore extends whatever can be certified.

**One message per number.** A token leaves a chain only within that chain, and is used only after it arrives. So its uses are causally ordered, and each sees the previous number. Concurrent batches commute, so the owners depend only on the position.

**Progress.** A live owner transfers, a silent one is taken over, and backoff ends contention.

**Forks.** O7 needs `q` voters, and `q-1` reports on one branch. After a split of seven or more nodes, either branch may have a hidden certificate that uses the next number. No design with one-round certificates can reissue it. Only a seal frees the tokens.

**B10 and S7.** A shown batch is certified, so every handover extends it. Receipts still wait for B9. A sender's incarnation there means the writer's; S7's case 3 compares voter incarnations, and exempts only the accused signer. An unopened announcement leaves its chain unsettled, so takeovers must finish. An unsettled node still transfers and opens.

## Costs

Time to the receipt, from propagation alone, for 64 nodes in 8 regions:

|Case|Delays|Median; worst, ms|
|---|---|---|
|Steady state, or a new producer at its namespace's owner|3|236; 342|
|Planned move, or a new named producer elsewhere|6|473; 710|
|Failover from a dead node|7, plus 500 ms|1,127; 1,360|
|The same, with its region down|7, plus 500 ms|1,204; 1,471|

Intervals, syncs and the client's failure detection are extra, so the worst regions may miss 1.5 s. 100,000 new producers cost one move. Siblings that both keep creating named producers alternate.

## Traps

- A handover that uses the delivered state, instead of its dependencies, gives a concurrently transferred token two owners.
- `Decision::Admit` precomputes receipts. After a takeover, those IDs can belong to other messages.
- S2 must not mistake a dropped batch or a handover for a lost disk. Store the highest signed slot.
- Put writer incarnations in the tips' Merkle leaves. In `Knowledge` they would inflate every certificate.
- `is_opening` would match a batch of transfers.
- A liar can supersede or fork its siblings' chains. B2 must budget for `f` firms' chains, and a forked sibling needs a new node ID.
- R1's extra second must not delay a takeover.

## Migration

1. Stop the publishers. Wait until every node has delivered and released one position, the *cut*, with no batch pending.
2. Upgrade all nodes. Each stores a snapshot of the cut, with every producer's highest number, owned by its firm's first unforked chain.
3. Above the cut, only the new format is valid. A recovery skips at least to the cut.

No existing log, archive, ID or cursor changes. Old clients' unnamed producers use the firm's namespace. History below the cut keeps D3's reader: the subscription's skip, `bounded_order.rs`, `divergence.rs`, `redelivery.rs` and `copies.rs`.

**Deleted rules:** D3 otherwise, D4's fingerprints, D6, D7, G7 and M12. O2 replaces D2's first sentence, and O7 replaces S6.

**Deleted files,** 1,556 lines: `publish/{clearance,reservations,handover,republisher,backpressure}.rs`, `number_check.rs`, `delivery_order.rs`, `recovery/conflicts.rs` and `copy_horizon.rs`. Most of `siblings.rs` goes too. `closure.rs` and `resumption.rs` become the takeover.

**Closed bugs:** `unsent_batch_two_contents`, `slow_link_blocks_named_producers`, `slow_sibling_delays_named_producer`, `unsent_order_splits_siblings`, `returning_node_waits_for_waiting_consumer` and `fingerprints_block_small_node`. `scrub_skips_outlines` remains. So does `old_disk_stops_firm`, which now blocks that chain's tokens at once.

## What was checked

The [model](../../experiments/ownership-model/README.md) checks one message per number, no lost certified batch, producer order, agreement on owners, and progress after faults.

- **Exhaustive, no violation:** 511 million states in 15 searches with four nodes. They combine firms of two or three, lying writers, a lying voter, crashes and one disk loss. The bounds are small: with a disk loss, three batches and one announcement, or two of each. Large searches sample progress; blocking forks are excused.
- **Random, no violation:** 200,000 executions with up to ten nodes.
- **Failing as expected:** 23 removals of a clause of O1 to O7 or O9.

**Only argued:** O8, O10, expiry, limits, timeouts, fairness, B9, B10, S7, further disk losses and the migration. Nothing was measured.

## Rejected alternatives

- **One chain per firm.** It needs O4 to O7 too, and has the same price. It saves the tokens and 24 tips per ack, and could keep IDs and cursors by continuing the first node's chain. But every message through another node pays a hop of up to 164 ms, against a budget of 50.
- **Today's rules.** A liar stops its firm only at the fingerprint limit, although it can already take every number. But no rule for reservations prevents two contents.
- **Peers wait for an unanswered request.** A liar needs no takeover: it requests every token, then forks its own chain. The model finds this. Because peers forward announcements, the guard would also need `f+1` signed timeouts.
- **Certifying a handover in its signer's chain first.** That protects siblings' chains from forks, but not their tokens, for two more delays.
- **Hashing names to owners.** Each new producer may need its own transfer.
