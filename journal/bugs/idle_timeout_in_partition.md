# `idle_timeout_in_partition`: a node that was cut off confirmed that it was current

Found by the model testers of the protocol and of recorded histories.

- **How it showed.** For 5 s after a silent partition, `get_current_cursor` and `subscribe --idle-timeout` omitted a message that
  three of four nodes had delivered.
- **Cause.** Each check of C1 took its own start as the time of the peers' reports, however old those were.
- **Fix.** A node probes its peers every 500 ms, and they respond with their delivered heights. Its lag counts from the latest
  request for which it has durably delivered the responses of `q-1` peers. It is stale once that is 5 s old. Requiring a new ack
  would not do, because acks keep arriving over a slow link.
- **Test.** `c1_node_behind_silent_or_slow_links_verifies_nothing_and_becomes_stale` failed before.
- **Cost.** Reasoned, not measured: a new peer message, sent four times a second per peer up to 128 nodes, and less often above.
  `get_current_cursor` takes up to 500 ms and a round trip longer, and a healthy node's `lag_ms` rises by as much.
