# Bug: region_cut_withholds_receipt

Found by a model tester of the protocol's fixes.

**Symptom.** Among seven nodes in three regions, one is paused, and two regions reach each other only through the third. A sender had no
receipt within 14 s, although it had delivered the message. 7fc9b6a took 1.3 s, as does a run without the pause.

**Cause.** A node could fetch a certificate from any peer, but a report of [B9](../decisions/confirmation.md) only from its signer. Otherwise reports
came through feeds, and nothing moved those: a node's own batch starts no detour, a lease needs recurring fetches, and a committee
without relays has no detours. Another sender's batch does start a detour, but subscribers waited too if its peer withheld acks.

**Fix.** A `ReportRequest` names signers. If the direct request stays unanswered for a round trip, the node requests the missing acks
from one peer that has delivered the batch, and then from the next two, four and eight. The next wait starts where the last one ended.
Acks are signed, so such a peer can only withhold them. An ack that fails B8 now counts as missing too.

Starting a detour on an own batch was rejected, because it covers only the reported case.

**Tests.** `b9_sender_gets_the_reports_of_unreachable_peers_through_others` and its `b9_receiver_` twin failed before. They cover one,
three and seven regions, closed connections, and a peer that forwards nothing. The first has a mutant. The tester's script failed
before, and passed in three of three runs. On real processes, a subscriber of the cut node gets new messages, as with 7fc9b6a.

`b9_node_with_an_unconfirmed_delivery_is_not_current` now withholds reports by signer instead of by connection.

**Cost.** The frame of the unreleased wire version 4 has another field. Across a cut, a confirmation waits for the timeout. A node whose
reports are merely late gets second copies of them.

**Other direct exchanges.**

| Exchange | Across a cut |
|---|---|
| Accepting a publish | Needs connections to `q-1` peers, as in 7fc9b6a. So once the transport has closed the cut connections, the node refuses with `NO_QUORUM`. |
| Probes (C1) | Need `q-1` peers directly. 7fc9b6a needed as many connections to be current, but counted a connected peer that had gone silent. |
| Reservations (D6) | Need all siblings or `q-1` peers directly, as the checks of 7fc9b6a did. |
| Notices of disk capacity (D4) | Only the connected peers count, and nothing waits for a notice. |

Their responses are not signed, so a relay could forge them. They stay direct. Each fails with a refusal or a stale status, and
withholds no delivered message.
