# `slow_link_blocks_named_producers`: a round trip above 2 s allows no reservation (fixed by tokens)

Found by a model tester of the clients. The tester's case is fixed. The rest is open.

- **How it showed.** One of four nodes is down, and a node publishes 300 kB/s while its link to its sibling carries 100 kB/s. Batches and acks
  arrive through the third node, so unnamed producers get receipts. Named ones got `RECOVERING` from both siblings.
- **Cause.** Checks (D6) use only the direct connection, whose queue grows, and a reservation lasts 2 s from its request.
- **Fix.** Responses to checks, and probes (C1), are sent ahead of queued batches and acks. A socket holds about 32 KiB of unsent bytes
  (`TCP_NOTSENT_LOWAT`), and the writer flushes at 32 KiB instead of 512 KiB. The sibling at the receiving end now gets reservations, and
  the client fails over to it.
- **Why that is safe.** A response states the numbers or heights for which the requester must wait, and counts from the time of its request.
- **Why a check's request keeps its order.** One content per number (P6) needs the holder's last batch to be acked before its grant ends.
  A grant starts when the request arrives, so the queue's delay cancels out, and only its growth must stay below 0.5 s. If requests
  overtook batches, a node could renew its lease behind any backlog, and its sibling could then reserve numbers that are still in that backlog.
- **Result.** In the tester's script, both named publishes timed out after 30 s. In three runs they now take 3 to 8 s.
- **Tests.** `check_and_probe_responses_overtake_queued_batches` and `d6_reservation_request_does_not_overtake_a_batch`.
- **Cost.** More system calls and wake-ups on a busy connection, and a slow peer's queue overflows up to 4 MiB earlier. The effect on
  throughput was not measured. The simulator does not model the priority.
- **Open.** A node gets no reservation if its own requests are queued for over 2 s, so a link that is saturated in both directions still
  blocks both siblings. So does a path whose own delay exceeds 2 s, or that takes as long for one batch.
  `d6_check_passes_although_a_round_trip_exceeds_every_reservation` is expected to fail.

| Option | Result |
|---|---|
| [Suspend the unnamed producers](bulk_traffic_starves_named_producer.md) | Tried. The tester's load stalled, and the named producer still timed out. The suspension now excludes this case. |
| Longer reservations | Not built. A restart, a failover and each turn of a liar would take as much longer, and this queue outgrows any limit. |
| Send the requests of checks ahead of batches too | Not built, because it is unsafe, as above. |

**Closed** by [tokens](../decisions/tokens.md), which deleted its script or test. An owner needs no reservation.
