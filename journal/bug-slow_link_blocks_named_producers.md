# `slow_link_blocks_named_producers`: a round trip above 2 s allows no reservation

Found by a model tester of the clients. It is open.

- **How it shows.** One of four nodes is down, and a node publishes 300 kB/s while its link to its sibling carries 100 kB/s. Batches and acks
  arrive through the third node, so unnamed producers get receipts. Named ones get `RECOVERING`.
- **Cause.** Checks (D6) use only the direct connection, whose queue grows, and a reservation lasts 2 s from its request.
- **Test.** `d6_check_passes_although_a_round_trip_exceeds_every_reservation` is expected to fail.

| Option | Result |
|---|---|
| [Suspend the unnamed producers](bug-bulk_traffic_starves_named_producer.md) | Tried. The tester's load stalled, and the named producer still timed out. The suspension now excludes this case. |
| Longer reservations | Not built. A restart, a failover and each turn of a liar would take as much longer, and this queue outgrows any limit. |
| Send checks ahead of batches, and limit the socket's unsent bytes | Not tried. It should fix this case, though not a path whose own delay exceeds 2 s. |
