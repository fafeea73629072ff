# returning_node_misses_absent_release

Found by a model tester of storage. It is [`recovery_holds_stable_history`](recovery_holds_stable_history.md) without a disk loss.

- **Symptom.** Node 0 returned to a backlog above its budget. Node 1 had released all of it and stopped. Node 0 was full at 109 of 300 messages,
  "retained for node 1", and with four nodes no firm could publish. Nothing was lost.
- **Cause.** A lagging node polled for offers, but used their `released_by_all` only after a disk loss or a skip.
- **Fix.** A node uses it whenever it polls. The rule is unchanged: `f+1` offers must confirm it, and only what this node has released becomes stable.
- **Test.** `g1_lagging_node_learns_what_an_absent_node_has_released` held 17,668 bytes without the fix, and 0 with it. The tester's script passes.
- **Cost.** No further message is sent.
- **Limit.** The polls end with the lag. What the node releases after that stays held until the stopped peer returns or the node lags again:
  2.5 MiB of a 12 MiB budget in the script.
  [`caught_up_node_misses_absent_release`](caught_up_node_misses_absent_release.md) removes this limit.
