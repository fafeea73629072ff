# `lease_after_receipt`: a number with a receipt got a second content

Found by a model tester of the protocol.

- **How it showed.** An idle stream on one node held a lease. Its sibling certified numbers 2 and 3 on two streams. The idle stream
  then got a second receipt for other content under number 3, without any fault.
- **Cause.** A lease covers any count of numbers. D7 delayed only the number after the holder's last delivered message, on one stream.
- **Fix.** The lease is exclusive. Every node remembers each check for two lease durations, and reports a *rival* to that node's
  siblings. A lease needs all siblings, each of which gives up its own first, or a quorum that knows no rival. A restarted node
  assumes one. Every receipt needs a lease, or the acks of all siblings, or one lease duration since the producer's last delivery.
- **Tests.** `d7_receipt_of_a_later_number_on_another_session_waits_for_the_lease` and
  `d7_receipt_waits_for_a_lease_whose_first_message_is_still_in_flight` failed before. The simulator no longer excuses a second
  content when two nodes have sent the predecessor. It was not run against the old code with that stricter check.
- **Cost.** Reasoned, not measured: a new peer message. For 2 s after a failover from a silent sibling, or a restart beside one, each
  message needs a check and its receipt waits up to 1 s. A node keeps up to 16,384 producer keys per peer.

[Reservations](sibling_cut_two_contents.md) have since replaced the rivals, and that cost.
