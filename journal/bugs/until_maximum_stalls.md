# Bug: until_maximum_stalls

Found by a model tester of the fixes to the readers.

**Symptom.** With a constructed `until` cursor that has 2^64-1 for a node, a subscription stops showing messages once that
node's sibling has published.

**Cause.** The fix of [until_reorder](until_reorder.md) waits for the sibling's whole end, which may hold a copy. That fix
stays, because the old bug was a wrong order with cursors that nodes had handed out.

**Failed attempt.** It waited only until the sibling had delivered a batch that depends on the passed messages (D4). Its property test
showed a message repeated or out of order, so it was not kept. That cause is unknown.

**Fix.** The same idea, as a *horizon* per chain (`reader/copy_horizon.rs`): by D2, no copy follows a batch that depends on its original.
A batch that is shown ahead of the local order also depends on messages that the read has not passed. So the read fixes a prefix of the
log, waits until the horizons cover it, and reorders only within it. An empty delivery now wakes subscribers. A refusal was no option,
because the released API allows such a cursor.

**Tests.** `read_without_an_end_for_a_sender_continues_after_a_message_of_its_sibling` and the property test
`d3_read_without_an_end_for_some_senders_shows_all_their_instructions_in_causal_order` failed before. The latter's ends omit the liar,
whose chain can hold a copy of what its own earlier message requires. No order exists then, and the read keeps that chain's order.

**Cost.** Such a read lags by up to 1 s, the delay of an idle node's empty batch. It still waits, with `waiting_for`, while a sender
without an end is stopped and its sibling publishes. That sender may hold a signed copy, which must precede what depends on it.
