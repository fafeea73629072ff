# returning_node_waits_for_waiting_consumer (fixed by tokens)

Found by a model tester of storage. It is the remainder of [`recovery_waits_for_waiting_consumer`](recovery_waits_for_waiting_consumer.md).

- **Symptom.** While node 0 was down, its consumer read a backlog above node 0's budget on the sibling, and then continued on node 0 alone. Node 0
  delivered a late message first, and was full at 109 of 300 messages, "retained for consumer app". That consumer was connected and waited. Nothing was lost.
- **Cause** (read). The log is released in order, and a cursor is served only once it is delivered (D3), so the late message holds everything after it.
  G7 orders deliveries only during a recovery, and only by the node's former release. A cursor from a sibling is beyond that release.
- **Fix, in the read (D3).** While a node is short of space for what it has not released, a cursor that is ahead gets a prefix of its later result.
  Copies exist only within a firm, so that ends before a visible message of a firm of which the cursor covers something undelivered.
- **Fix, in the order (G7).** That does not help if the late message is the node's own, and its sibling has published the backlog. So a restarted
  node delivers its unsent batches after a large backlog. Any stall of 30 s ends this order. The first version did not count a full disk as a stall.
  By reasoning, it could deadlock with a second returning node that waits for the report of that batch (B9).
- **Tests.** `full_node_shows_a_consumer_whose_cursor_is_ahead_what_it_must_commit` timed out with the old binary. `g7_returning_node_reaches_a_cursor_*`
  and `g7_unsent_batch_waits_*` failed without the order, and `d3_reads_ahead_of_the_node_*` without the check for copies. The tester's script passes with an intact disk.
- **Cost** (reasoned). Behind such a backlog, the node's own receipts wait for its catch-up. A waiting subscription wakes once a second.
  If two siblings return together with unsent batches, their orders differ until the stall ends them. In one run of a model tester's script,
  both paused for about 20 s, and then caught up (`unsent_order_splits_siblings`). With a full disk and no consumer, that tester's receipts took 35 s
  instead of 1.4 s. The order was kept, because without it a node hangs for good behind its sibling's backlog.
- **Still open.** The late message is from a sibling of the backlog's sender, was never retried, and the order does not apply: it is another node's,
  or there was no restart, a second restart or a stall. A consumer that sets `until`, or does not commit past a hidden copy, is not helped either. Showing
  the message could repeat it. The node would have to search attested outlines of batches that it has not delivered; that was not attempted.
  `tests/known_bugs/scripts/returning_node_waits_for_waiting_consumer.py` still fails with `--lost-disk`. Without that flag, it must pass.

**Closed** by [tokens](../decisions/tokens.md), which deleted its script or test. A cursor that is ahead can cover no copy, so a full node serves it.
