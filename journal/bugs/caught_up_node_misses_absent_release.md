# caught_up_node_misses_absent_release

Found by a model tester of the core. It is the remainder of [`returning_node_misses_absent_release`](returning_node_misses_absent_release.md).

- **Symptom.** Node 1 released a backlog and stopped before node 0 returned. Node 0 held all of it for node 1, and its sender's firm got `SHARE_EXCEEDED`.
- **Cause.** Offers show what all nodes have released, the polling one included, and the polls end with the lag. The consumer committed later.
- **Fix.** A node asks its peers in turn for the signed release of a disconnected holder. It counts like a relayed ack's, if it is of that holder's
  present incarnation and newer than what the node has. Only one response per request is verified.
- **Test.** `g1_absent_holder_is_released_by_its_own_signature_from_another_peer` failed with the fix disabled. The tester's script failed before the fix, and passes.
  `returning_node_compacts_its_backlog_while_another_member_is_absent` relied on the bug. It now drops forwarded releases; its assertions are unchanged.
- **Cost.** At most one request and response per second and node, while a holder is disconnected. Both messages existed.
