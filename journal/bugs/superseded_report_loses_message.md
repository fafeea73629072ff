# superseded_report_loses_message

Found by the abstract model of confirmation, and reproduced in a protocol test. It was not run on real processes.

## Symptom

Four nodes, of which node 3 lies. Node 0 reports a delivery, loses its disk, and recovers from peers that have not delivered. Node 1
then loses its disk. The liar gives it the batch, node 0's old ack and its own. Node 1 showed the message, which no other honest
node held, so one more disk loss there loses it (P1).

## Cause

B8 excludes a superseded report because some member of the quorum has recorded the newer incarnation, and names it. A node counted
itself as such a member, although it had forgotten what it had recorded.

## Fix

A node counts itself only while it may sign, or beside acks that name the incarnation that this process has announced. Those were
signed after its loss. Without itself, the reports of `q` peers suffice.

The model's rule covered only a node that knows of its loss. The same holds during the check of S2, when an empty or old disk looks
intact. Confirming nothing until that check ends would be simpler, but delays every restart by 2 s while any peer is down.

## Every other count

| Count | Counts the node itself | Result |
|---|---|---|
| Probes (C1) | Yes, beside `q-1` responses | **The same mistake.** If the node was one of a message's `q` holders, the others among its responders can all be liars. It was then current without that message. It now needs `q` responses until it may sign. |
| The target of C1 | Yes | It promises only what `f+1` peers have reported, and the probes must pass too. |
| Certificates (B5), openings (S5, S6) | Only by a signed ack | A verifier checks B8 on the acks alone. |
| Recovery (S3, S4) | No | The acks name its new incarnation. |
| Number checks (D6) | Yes | A node neither publishes nor responds before it may sign. |
| Snapshots (G5), G7, B2's `f+1` acks | No | One honest signer suffices, whatever it has lost since. |
| Stability (G1) | Its own release, as a minimum | A release from a lost disk stays valid by design: G5 lets that node skip it. |
| Compaction (G2) | Yes, beside `q-1` claims | Claims ignore B8, so a range can be compacted before it is confirmed. No client has seen such a range, and its voters still store the batches. |

## Why the simulator missed it

It counted every node that had *ever* delivered a batch as a holder. A node now stops counting when its recovery ends without the
batch. That needs several coincidences, so a second check examines each confirmation after a disk loss against the acks that the process
has received. Without the fix, 13 of the seeds 0 to 99 fail; with it, 400 of 400 pass.

## Tests

These fail without the fix, and each has a mutant: `b9_recovering_node_counts_no_report_from_before_its_announcement`,
`b9_node_that_is_checking_its_log_confirms_with_reports_of_q_peers` and
`c1_node_that_has_lost_its_disk_is_not_current_with_only_q_minus_1_peers`.

`g5_every_message_outlives_a_false_floor_and_both_honest_holders_disks` had expected the bug: its recovering node showed 30 messages
with the liar's report and an absent node's old one. It now expects none until that node returns, and all 35 afterwards, as before.

## Cost

With `f` peers down, a restarted node confirms nothing and is not current until its check ends, after at most 2 s.
