# Checks of the tests that changed from cafb5a1 to 71e25a9

A model that had written none of these changes compared the existing tests, simulator checks, scenarios and mutants with cafb5a1.
It only read them, and ran nothing. So it does not know whether the old form of a test would pass today.

No check of agreement, of single delivery or of one content per number became weaker. Most of the losses concern progress and latency.

## Weaker

The worst come first. Paths in `checks/` are the simulator's, and those in `protocol/` are the protocol's tests.

| File | Old | New | What would restore it |
|---|---|---|---|
| `checks/progress.rs`, `awaits_seal` | P6 applied to a firm whose liar forked its own chain or announced incarnations. | A producer is exempt while its token is with a chain that has any evidence, or with a liar that has announced even once. The second case was added after seed 179 failed ([tokens](tokens.md)). The README states the limit, but the check exempts more: also a fork with a majority, which O7 must close. So no seed fails if that takeover never happens. | Exempt a fork only if no branch can be closed, and a liar only while it keeps superseding handovers. |
| `checks/progress.rs`, `departed_nodes` | No such exemption | Removing one honest node exempts all producers of its firm, also if a sibling remains as the heir (O10). Only directed tests show that an heir continues. | Exempt a producer only if all its nodes are removed, or its token is with a removed chain that has no seal yet. |
| `protocol/clearance.rs`, deleted | A named producer got a receipt beside a saturated uplink (`d6_unnamed_producer_that_saturates_the_uplink_starves_no_check` and three tests of floods), and with a round trip above the lease. A known-bug test had a round trip of 2.2 s. | I found no test of these outcomes. An owner needs no check, but a request for a token and its transfer queue behind batches, and have timeouts. `slow_link_blocks_named_producers` and `slow_sibling_delays_named_producer` were closed by argument, and their tests deleted. | Port the saturated uplink and the 2.2 s round trip to `tokens.rs`, with the producer on the owner and on its sibling. |
| `rivenhall-simulation/tests/scale.rs`, a610340 | The drain tests ran seeds `0..4`, with 7, 16, 24 and 40 nodes. | Seeds `0..3`, with 7, 16 and 32 nodes. The commit's message mentions neither change, and the names still say `at_every_size`. | Run the old sizes and seeds once and record the result. Keep 24 nodes. |
| `rivenhall-simulation/tests/lying_links.rs`, a610340 and 110e0dc | With mixed sizes, three strategies added less than 80 ms in the last second. Before that, every second from the fourth had a limit of 320 ms. | After a failure, the sizes were changed so that every path fails at the onset. Mixed sizes, changing credit and liars on all links have only the limit of 1,000 ms. Repeated batches never run with mixed sizes. [Lying links](lying-links.md) records the change. | With mixed sizes, limit the median second to 80 ms, or each path to one repair. |
| `scenarios/scale-256.toml`, 2b12915 | `max_p99` 450 ms, budget 3,500 MiB | 600 ms and 6 GiB, with the same 4 cores per node. The commit gives no reason. | 450 ms, or the derivation of the new limit |
| `protocol/takeovers.rs`, `o5_timeouts_double_…` | Each of 10 failovers got its receipt on the first stream. | The test discards the stream's events and submits again if the message is undelivered 3 s after the stall. It does not assert the refusal's reason or the number of retries. | Assert both, or repeat the request for the token so that no retry is needed. |
| `checks/shown.rs`, `check_own_header` | P4: a header follows everything that its node has shown. | What the running process has shown from memory (B11) is left out. A batch that left before its sync (B12) and was then lost never reaches this check or `check_own_batch`. | Record the replica's last index with each such message, and check a header when it is sent. |
| `protocol/regions.rs` | No fetch at all, also without faults. A silent relay was skipped after 20 batches. Two tests required a longer backoff for a relay that fails again. | Fetches within a region are allowed in every test. 40 batches. The two tests are deleted, and only the limit of 1,000 ms above covers a path that flaps. | Require no fetch in the two tests without faults. Test a path that fails twice. |
| `checks/history.rs`, `compute_quorum` | The committee's quorum | C1, S2, B9 and B11 use the smallest quorum of all epochs, and B10 the genesis f. A node that keeps the old quorum after a promotion passes. B5 does use the epoch's. | Use the quorum of the epoch that the node has entered. |
| `checks/{snapshots,retention,freshness,acks}.rs` | G5, G1, C1 and B4 applied to every honest node and chain. | A joiner may skip unreleased batches, holds nothing and counts as no peer, for the whole run and not only as a learner. B4 is off for all of a sealed chain, also below the seal. | End a joiner's exemptions once it votes and has caught up. Check B4 up to the seal. |
| `mutations.toml` | `B9 late report not sent`, `B9 reports requested only from their signers`, `O5 reported batch fetched late`, `B2 ack precedes the first confirmation` | Deleted without successors. The first three behaviors moved to `dissemination/`, which has one mutant, an old one. The code of the fourth is still in `acker.rs`. | Add mutants for the pulls of acks and batches. Restore the fourth, or delete its code. |
| `protocol/freshness.rs` | The number of probes was limited at 400 nodes. | At 4 nodes only | Count one node's probes at 400 again. |
| `protocol/acking.rs`, `late_timeouts_stretch_the_ack_interval` | The interval was still stretched after 100 ms. | After 10 ms | 100 ms, with late timeouts during that time |
| `rivenhall/tests/cli/evidence.rs` | It waited for both contents. | It asserts `acked_height == 0` soon after the liar's batch is stored, so a later ack would pass. | Assert it after a later message of another chain is delivered. |

## As strict, or stricter

- **Simulator.** O2 and O9 replace D6 and D7, and now hold for liars too. A hidden duplicate is a failure. `failed-seeds.txt` is unchanged.
- **`starvation.rs`.** The slow node has less CPU (1.3 instead of 1.5), the limits are the same, and a counter replaces the evidence of a queue.
  `congestion.rs` counts the new mechanism's subscriptions. `wide_area.rs` lost a `should_panic`. `catch_up.rs` is unchanged, and its scripted peers follow the new protocol.
- **The harness's `restart_replica`** passes S8 with empty replies. `stalled_disk.rs` tests S8 without them.
- **Storage.** `bounded_reads`, `subscriptions`, `archive`, `lookups` and `snapshots` build their copies from legacy logs, with the same expected results.
  `bounded_reads` also reads unsynced records. The tests of late copies now drop probes, which prevents a takeover, and `protocol/upgrade.rs` tests that takeover.
- **Command line.** `upgrade.rs` only gained tests. One replaces the race for two copies in `audit.rs`, with the same five ranges. `process.rs` only waits for the exit.
- **Dashboard.** Its assertions are the same. It no longer fails over, which `cli/freshness.rs` still tests with a stalled disk.
- **Client.** `connections.rs` has 20,000 producers on 4 connections instead of 4,200 on 6. `pool.rs` lost only the limit of streams, which no longer applies. `failover.rs` requires equal IDs.
- **`tests/promises`, the testbed's checker and the ledger's crash test** no longer allow a reused number or a gap.
- **`scale-1000.toml`** keeps its full load after the kills, and has a limit for it. Both scale scenarios allow half the memory.

## Obsolete

The other tests and mutants of D6 and D7, and those of G7, needed digests, conflict counts, relay leases and report requests, test deleted mechanisms.
The outcomes of G7 remain in the two `g4_` tests of `budget.rs`, and those of racing siblings in `tokens.rs`.
Four more known-bug scripts were deleted instead of kept as regression tests. Directed tests cover `unsent_batch_two_contents`,
`moving_producer_repeats_takeovers`, `returning_node_waits_for_waiting_consumer` and `fingerprints_block_small_node`.

## Not read

New tests, except `lying_links.rs` and `scale.rs`. Unit tests inside `src/`, except those of `pool.rs`, the client's window and the testbed's checker. `encodings.txt` and
`tests/released/generate.py`. The confirmation model. The simulator's liars, network, TCP and cost models, which can change a test's workload without changing the test.
Of `clearance.rs` and `tokens.rs` I read mostly the names, and of the deleted scripts only their journal entries.
