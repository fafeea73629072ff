# `unnamed_producer_reorder`: a name renewal reordered a producer's messages

Found by the model testers of the clients and of recorded histories.

- **How it showed.** With `attach_observed` off, a cancellation that followed a renewal and a failover was delivered before its order.
- **Cause.** Nodes order a producer's messages by name and number. Nothing linked number 1 of the new name to the old name.
- **Fix.** Until the new name has a receipt, its requests carry the ID of the last receipt in `after`. This covers renewal by age,
  `resume` and an expired name. A message with an unknown outcome has no ID, and stays unordered after `resume`.
- **Test.** `first_message_under_a_new_name_follows_the_last_receipt`.
- **Cost.** One ID in a few requests.
