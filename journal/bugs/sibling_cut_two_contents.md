# `sibling_cut_two_contents`: two siblings without a link certified two contents

Found by a model tester of the running system.

- **How it showed.** Only the link between two siblings was down. Two instances of a producer both got a receipt for number 1.
- **Cause.** The peers told each node of its rival, but after 1 s a node ignored that, so that a liar could not block it. Both did.
- **Fix.** Nothing overrides a rival any more. A peer *grants* a producer to one node of a firm at a time, and a node sends only with
  the grants of a quorum or the yields of all its siblings (D6). Against a liar, waiting siblings take turns.
- **Tests.** `d6_siblings_without_a_usable_link_send_only_one_content` and
  `d6_node_that_has_yielded_sends_nothing_during_the_lease_of_its_sibling`. For progress,
  `d6_sibling_that_keeps_checking_and_never_answers_blocks_no_message` and `d6_check_passes_although_a_round_trip_exceeds_the_lease`.

## Why reservations do not overlap

Let A and B be honest siblings. A reservation counts from its request, and a yield or grant from the later arrival of that request.

- One has the other's yield. The node that yields cancels its reservation and its check. It counts no grant that it has requested
  before its yield expires, and its next reservation through the siblings needs the other to yield in turn.
- Both have a quorum. The quorums share an honest node. If that is A or B, it has yielded. Otherwise it has granted twice, and the
  second time only after the first grant had expired.

This needs monotonic clocks of about equal rates, but no bound on any delay and no agreement of wall clocks. What a delay can still do
is [unsent_batch_two_contents](unsent_batch_two_contents.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The higher node waits longer before it overrides | Both still override at once if the higher one started earlier by that difference. |
| Peers relay the siblings' responses | It needs signatures, and keeps the override for a slow path. |
| Each peer serves its waiters in order of arrival | A liar can keep two peers out of phase, so that their grants to an honest node never overlap. |
| Ballots that rise after a timeout | The peers would have to agree on the current ballot despite the liar. |
| **Turns by each peer's wall clock** | Chosen. A wrong clock can only delay a grant. The order shifts every 16 turns, so no constant error blocks for good. |

A node that has just got its reservation does not yield before it has used it. Otherwise the loser's next request, which follows its
yield immediately, could take the producer back without end. The next free number needs only a query, and no reservation.

## Cost

Reasoned from the rule's times:

- A failover from a dead or silent node sends after up to 1.9 s, or 2.9 s if that node was still checking. Before, it sent at once and
  delayed the receipt by 1 s. A wait of over 2 s is a temporary `RECOVERING`. So is the first 2.5 s after a restart beside a dead sibling.
- In a firm of three with one node down, a move between the other two costs the same wait.
- While a lying sibling contends, an honest node sends once per round of turns: every 8 s in a firm of two.
- A node tracks `2^20/n` producers per peer. A sibling's further named producers wait until an entry expires.
