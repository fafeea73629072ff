# `two_instances_two_contents`: two instances of a producer certified two contents under one number

Found by a model tester of the known limits.

- **How it showed.** Two `publish --producer` commands on sibling nodes both got a receipt for number 1, without any fault.
- **Cause.** The check of D6 only read, so two concurrent checks both passed.
- **Fix.** With the [exclusive lease](lease_after_receipt.md), at least one of two racing nodes learns of the other, and then needs
  its siblings' responses. A sibling cancels its own clearance before it reports its number. If both are still checking, the lower
  node keeps its check. The other node's message becomes a retry or a conflict.
- **Tests.** `d6_only_one_of_several_racing_siblings_sends_a_number` failed before.
  `d6_sibling_that_keeps_checking_and_never_answers_blocks_no_message` covers progress.
- **Cost.** Reasoned: a connected sibling that checks and never responds delays each check, and each receipt, by about 1 s.

That first rule deferred to a rival for only 1 s. [Reservations](sibling_cut_two_contents.md) have replaced it, and
[unsent_batch_two_contents](unsent_batch_two_contents.md) is what remains.

With the fix, `racing_nodes_yield_each_instruction_once_at_every_subscriber` once took 160 s. It repeats a race until 60 messages are
certified twice, which is what the fix prevents. It now races an unnamed producer, and
`racing_retries_of_a_named_producer_succeed_without_a_refusal` covers a named one. Two other tests that need two copies changed alike.
