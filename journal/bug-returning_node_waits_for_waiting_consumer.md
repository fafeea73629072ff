# returning_node_waits_for_waiting_consumer (open)

Found by a model tester of storage. It is the remainder of [`recovery_waits_for_waiting_consumer`](bug-recovery_waits_for_waiting_consumer.md).

- **Symptom.** While node 0 was down, its consumer read a backlog above node 0's budget on the sibling, and then continued on node 0 alone. Node 0
  delivered a late message first, and was full at 109 of 300 messages, "retained for consumer app". That consumer was connected and waited. Nothing was lost.
- **Cause** (read). The log is released in order, and a cursor is served only once it is delivered (D3), so the late message holds everything after it.
  G7 orders deliveries only during a recovery, and only by the node's former release. A cursor from a sibling is beyond that release.
- **Fix.** None was attempted, for lack of time. The next to try: deliver first what a waiting consumer's cursor covers. That needs the cursor in the
  replica, and does not help a consumer that connects after the late delivery.
- **Test.** `tests/known_bugs/scripts/returning_node_waits_for_waiting_consumer.py` is expected to fail. The tester saw it fail with an intact and
  with a lost disk, and pass with `--control`.
