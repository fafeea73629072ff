# `until_maximum_shows_copies`: an end of 2^64-1 showed both copies of a message

Found by the model testers of other systems' bug reports and of recent changes.

- **How it showed.** `Subscribe` with `until` entries of 2^64-1 showed a retried message twice.
- **Cause.** `count_covered` added 1 to the end's sequence, which wrapped to 0, so no original counted as shown.
- **Fix.** It subtracts from the stored sequence instead. The value stays valid, as the natural way to give a sender no end. A
  starting cursor reaches this code only once the node has delivered it.
- **Test.** `d3_read_keeps_the_causal_order_while_the_node_is_still_delivering_its_end` failed before with an overflow.
- **Cost.** None.
