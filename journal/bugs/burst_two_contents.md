# Bug: burst_two_contents

Found by a model tester of fixes. It is a trigger of [unsent_batch_two_contents](unsent_batch_two_contents.md) that needs no fault.

**Symptom.** A node's peer links carried 250 kB/s. Another client's message of 900 kB preceded `payments/2` on a stream with a lease. A second instance
published other content under that number on the sibling, and both got receipts.

**Cause.** The batch arrived 3.6 s after it was signed. The sibling's yield had expired by then, so it treated the node as dead and used a quorum's grants.
It did so although that node's bytes were still arriving, and even if its response named the number.

**Fix.** A yield lasts while the holder's input is late (D6): a frame takes 250 ms to arrive, a message has been queued for as long, or a response names a
number that the node lacks. A liar can fake all three. So a yield grows by at most 10 s, and not at all once the node has contended for 10 s.

**Tests.** `d6_yield_lasts_while_the_batch_of_the_sibling_is_arriving` fails without the extension, and
`d6_sibling_whose_input_is_always_late_blocks_no_producer` without the limit on contention. The tester's script failed without the extension, and passed 3 of 3
runs with it. It also passed once each with 45 messages of 20 kB as the burst, and with a payment of 900 kB and no burst.
Only that script has exercised the transport's two signals. It depends on timing, so it is not in the test suite.

**Cost** (reasoned). A failover from a sibling with a backlog, or each send beside a lying one, can wait 10 s longer, with temporary `RECOVERING` refusals.
A failover from a dead sibling, or from one that responds within 2 s, is unchanged. A tester has [measured it](slow_sibling_delays_named_producer.md).

**What remains.** A longer backlog, a connection that carries no byte for 1 s, or a backlog only at a relay can still outlast the yield.

**Not built.** The sender could end its lease when its backlog grows. That misses a message that is itself the burst, and adds round trips whenever a stream speeds up.
