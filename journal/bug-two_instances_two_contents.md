# `two_instances_two_contents`: two instances of a producer certified two contents under one number

Found by a model tester of the known limits.

- **How it showed.** Two `publish --producer` commands on sibling nodes both got a receipt for number 1, without any fault.
- **Cause.** The check of D6 only read, so two concurrent checks both passed.
- **Fix.** With the [exclusive lease](bug-lease_after_receipt.md), at least one of two racing nodes learns of the other, and then needs
  its siblings' responses. A sibling cancels its own clearance before it reports its number. If both are still checking, the lower
  node keeps its check. The other node's message becomes a retry or a conflict.
- **Tests.** `d6_only_one_of_several_racing_siblings_sends_a_number` failed before.
  `d6_sibling_that_keeps_checking_and_never_answers_blocks_no_message` covers progress.
- **Cost.** Reasoned: a connected sibling that checks and never responds delays each check, and each receipt, by about 1 s.

## What remains

A node defers to a rival for only 1 s, and not at all once the rival is disconnected. So two contents remain possible if a sibling is
crashed, cut off or that slow while it holds an uncertified batch, or if it lies. Such a batch is signed and durable, and its
sender must resend it (B1). Nobody can tell a sibling that holds one from a dead one, so excluding it needs either an unbounded wait or
a way for peers to void one message of a chain. Neither was built.
