# `clock_error_blocks_failover`: a corrected clock error kept refusing running producers

Found by a model tester of the known limits.

- **How it showed.** A node and a client had been three days ahead. Afterwards, an unnamed producer that failed over to that node got
  `PRODUCER_EXPIRED`.
- **Cause.** The node's expiry time followed its own clock and never falls. The client replaced only a name that it had not used.
- **Fix.** The expiry uses no time that is ahead of the clocks of `f+1` peers, which the probes of C1 report. The client replaces an
  expired name whenever no outcome is unknown, and otherwise tries each other node.
- **Tests.** `d1_clock_that_is_ahead_of_its_peers_moves_no_expiry_time_into_the_future` and
  `expired_name_is_replaced_only_while_no_outcome_is_unknown` failed before.
- **Cost.** Reasoned: producers do not expire on a node that has lost contact with its peers.
