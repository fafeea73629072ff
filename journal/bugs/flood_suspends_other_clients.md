# Bug: flood_suspends_other_clients

Found by a model developer who read the fix of [bulk_traffic_starves_named_producer](bulk_traffic_starves_named_producer.md), which caused it.

**Symptom.** One client kept 900 kB in flight over peer links of 300 kB/s, and a named producer was refused. A small message of a client
with another certificate then took 7.3 s instead of 3.0 s. The bound was 25 s.

**Cause.** A suspension applied to all unnamed producers of the node, whoever had caused the backlog.

**Fix.** Each refusal suspends only the clients with the most bytes in flight, until the others have at most a quarter of the initial
backlog. If checks still expire 1 s after the suspended clients' batches are delivered, that quarter is computed again from the remaining
backlog. Many small floods, or a second one, therefore still starve no check.

**Tests.** `d6_flood_suspends_no_client_with_a_small_share_of_the_backlog` failed on the old code with a refusal.
`d6_floods_of_several_clients_starve_no_check` passes before and after, and guards the earlier fix. On real processes, the small message now takes 1.6 s.

**Cost.** Behind floods of very different sizes, a named producer waits for one to drain after the other. The exemption
is therefore [limited to 128 KiB](exempt_flood_starves_named_producer.md).

**Limit.** A node has one chain, so another client's message still queues behind what a flood has in flight: 3 s in this case.
