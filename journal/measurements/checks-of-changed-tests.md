# Checks of the tests that changed from cafb5a1 to 71e25a9

A model that had written none of these changes compared the existing tests, simulator checks, scenarios and mutants with cafb5a1.
It only read them, and ran nothing. So it does not know whether the old form of a test would pass today.

No check of agreement, of single delivery or of one content per number became weaker. Most of the losses concern progress and latency.

## Weaker

The worst come first. Paths in `checks/` are the simulator's, and those in `protocol/` are the protocol's tests.

| File | Old | New | What would restore it |
|---|---|---|---|
| `checks/progress.rs`, `awaits_seal` | P6 applied to a firm whose liar forked its own chain or announced incarnations. | A producer is exempt while its token is with a chain that has any evidence, or with a liar that has announced even once. The second case was added after seed 179 failed ([tokens](../decisions/tokens.md)). The README states the limit, but the check exempts more: also a fork with a majority, which O7 must close. So no seed fails if that takeover never happens. | Exempt a fork only if no branch can be closed, and a liar only while it keeps superseding handovers. |
| `checks/progress.rs`, `departed_nodes` | No such exemption | Removing one honest node exempts all producers of its firm, also if a sibling remains as the heir (O10). Only directed tests show that an heir continues. | Exempt a producer only if all its nodes are removed, or its token is with a removed chain that has no seal yet. |
| `protocol/clearance.rs`, deleted | A named producer got a receipt beside a saturated uplink (`d6_unnamed_producer_that_saturates_the_uplink_starves_no_check` and three tests of floods), and with a round trip above the lease. A known-bug test had a round trip of 2.2 s. | I found no test of these outcomes. An owner needs no check, but a request for a token and its transfer queue behind batches, and have timeouts. `slow_link_blocks_named_producers` and `slow_sibling_delays_named_producer` were closed by argument, and their tests deleted. | Port the saturated uplink and the 2.2 s round trip to `tokens.rs`, with the producer on the owner and on its sibling. |
| `rivenhall-simulation/tests/scale.rs`, a610340 | The drain tests ran seeds `0..4`, with 7, 16, 24 and 40 nodes. | Seeds `0..3`, with 7, 16 and 32 nodes. The commit's message mentions neither change, and the names still say `at_every_size`. | Run the old sizes and seeds once and record the result. Keep 24 nodes. |
| `rivenhall-simulation/tests/lying_links.rs`, a610340 and 110e0dc | With mixed sizes, three strategies added less than 80 ms in the last second. Before that, every second from the fourth had a limit of 320 ms. | After a failure, the sizes were changed so that every path fails at the onset. Mixed sizes, changing credit and liars on all links have only the limit of 1,000 ms. Repeated batches never run with mixed sizes. [Lying links](../decisions/lying-links.md) records the change. | With mixed sizes, limit the median second to 80 ms, or each path to one repair. |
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

## From 73f6dfe4 to d7377391

Another model, which had written none of these changes, read every hunk that removes a line from a test, a simulator check, a scenario or a mutant, and the short additions. It ran no old form.
No mutant and no failed seed was deleted, and no check of agreement, order or one content per number became weaker.

### The two restored tests

| File | Verdict |
|---|---|
| `cli/evidence.rs` | Restored. Each node has stored the liar's batch before a later message is published, and has shown that message before the assertion. |
| `protocol/slow_links.rs` | Stricter for the round trip of 2.2 s, which was expected to fail. The saturated uplink has the same load and limit, counts receipts instead of deliveries, and also runs on the sibling. But it accepts any refusal of the bulk producer, where only `Overloaded` passed, and any number of aborted streams. Assert the reason, and limit the aborts. The three tests of floods have no successor. |

### Weaker

| File | Old | New | What would restore it |
|---|---|---|---|
| `scenarios/scale-1000.toml` | The default intervals, and the limit of 2,500 ms from 10 s after the kills, for 8 s | Intervals of 1 s, with which the unchanged limit of 1,500 ms cannot be met. The last phase has 20 s. It no longer tests the defaults. | A second scenario with the defaults |
| `scenarios/scale-256.toml` | The limit applied from second 26. | From second 65, after the log's first pass | A limit for the first pass |
| `checks/memory.rs` | Pending weight within twice `window_bytes` | Within twice the window, which is up to eight times that. Nothing checks the part that stays in memory; one directed test does. | Also limit the summaries' weight to twice `window_bytes` and a batch. |
| `checks/answers.rs` | `MessageCertificate::verify` | `CertificateVerifier`, which is the old check but skips M14. No seed verifies an endorsed certificate. | Require that `verify` fails exactly if the epoch is stale. |
| `faults/members.rs`, `faults/governance.rs` | The nodes alone had to finish a change without a seal. | Operators repeat a succession that no honest voter has kept, with the change that the simulator knows, and retry a retirement. So a retirement that nodes cannot finish fails no seed. | Repeat only what a report names, and limit the retries of a retirement. |
| `protocol/sessions.rs`, `limits.rs`, `takeovers.rs`, `sending.rs` | Four tests restarted after a power loss. | After a planned stop, which was needed for B12. `stalled_disk.rs` covers one header per height after a power loss. I saw no such successor for the retry of an undelivered number (D1), the expiry time, or a batch that a handover has dropped (S2). | Run those three after a power loss too, in a cluster that lets the chain reopen. |
| `machine.rs` of the simulator | Two thirds of the runs synced each batch first. | None, although committees above 256 nodes always do. Only first batches and planned stops take that path. | Draw the limit of 256 per seed. |
| `storage/shards.rs`, `collect_batches` | Every logged batch | Without openings, so their shards are not compared | Omit only the openings after the comparison's start. |
| `scenarios/reconfiguration.toml` | A drain of 15 s | 30 s, with regions, liars and two disk losses | 15 s, if it passes |
| `protocol/retention.rs` | A recovering node stored 9 batches of a chain. | 14, which is the intended larger quota | Nothing. What liars pin [through their shares](checks-of-keys-and-sending.md#findings) had no limit in any test. |

### As strict, or stricter

- `forks.rs` turned a known bug into a test of the seal, and still asserts the stop before it. `acking.rs` has the same expectation under a larger window.
- `cli/freshness.rs` expects the stalled node's own ID and a duplicate, as B12 implies. It still needs the sibling's answer, but no longer shows that the sibling can send a new message.
- The simulator checks P4 when an unsynced batch leaves, which closes half of the row on `checks/shown.rs` above. Its name quota rose by three for names that it had not counted.
- `scale.rs` lost only the test of the deleted second path. The simulator of large committees now has disks of 6 GiB instead of 1 TiB.
- `membership.rs` names an absent learner where the promotion now waits. `governance.rs` expects another error for a reused key. The Python tests wait until a paused process has stopped.

Not read: new tests, long additions to existing files, the models' own changes, and the end of the longest hunks of `mutations.toml`.

## Restoring the weaker tests

A third model, which had written none of those changes, restored each test and ran it, on ce318af0. No restored check found a bug in safety.

| File | Outcome |
|---|---|
| `checks/progress.rs`, `awaits_seal` | Restored. A fork exempts a producer only while no quorum of honest voters reports one branch, and a liar only if it announces again or sends an undelivered opening after the fault phase. |
| `checks/progress.rs`, `departed_nodes` | Restored. A producer is exempt only if all its nodes are removed. |
| `checks/history.rs`, `compute_quorum` | Restored. B5, B9, B10 and B11 use the epochs from the batch's on, C1 those from the entered one, and S2 those from the process's start. B10 uses that epoch's f. |
| `checks/{snapshots,retention,freshness,acks}.rs` | Restored. A joiner's exemptions end once it has had every delivery while all honest nodes knew its promotion. B4 applies up to a seal. |
| `checks/shown.rs` | Restored. A logged batch must follow what its process had shown from memory before that record. A batch that is lost unsynced is checked only against earlier logged ones. |
| `checks/memory.rs`, `checks/answers.rs` | Restored as proposed. |
| `protocol/sessions.rs`, `limits.rs`, `takeovers.rs` | The three cases run after a power loss too. Until the chain is open again, the retry now gets a refusal that permits another, where it used to wait. |
| `protocol/freshness.rs` | Restored: at most 10 probes per peer in 20 s, at 400 nodes. |
| `storage/shards.rs` | Restored. Only openings after the comparison's start are omitted. |
| `scenarios/reconfiguration.toml` | Restored to 15 s. It passed 3 runs on 4 cores and 3 on 2, at a load average of 36 to 53. |
| `mutations.toml` | The mutant of the first confirmation is back with a new test, and the pulls of acks and batches have one each. |
| `d3_outline_files_are_deleted_after_the_cut` | Restored, because the [copies](../bugs/scrub_skips_outlines.md) are gone. |
| `scale.rs`, `protocol/slow_links.rs`, `machine.rs`, `cli/evidence.rs` | Already restored: the old sizes and seeds, the reason and the number of aborts, and syncing first in a quarter of the seeds. |
| `protocol/regions.rs` | Partly. Small batches need no fetch. Striped ones do, 6 for 8 batches, only from their sender within its region and without a duplicate. A silent relay needs no repair across regions after 20 batches, also at its second failure. Duplicates still end only after 40. |
| `protocol/takeovers.rs`, `o5_timeouts_double_…` | Partly. It asserts the refusal. **7 of 10 failovers need the retry,** which is now the limit: after a stall of 1.5 s, the token arrives after the timeout of 2 s. |
| `lying_links.rs` | Partly. Repeated batches run with mixed sizes, and with dropped pushes the best of the last three seconds must add under 80 ms. **Changing credit and liars on all links are not bypassed within 5 s:** in 8 seeds on each of two builds, the last second had a p99 above 570 ms in 10 of 16 and in 16 of 16 runs, against 1 of 16 with dropped pushes alone. A wider assertion had passed by chance, and its failure looked like a regression until the other seeds had run. |
| `protocol/acking.rs` | Not restored. With 100 ms it fails. Each punctual timeout takes 3 ms off the stretch, and the new dissemination probably adds timeouts (read). Late timeouts during that time are what the test's loop already has. |
| The three floods of `clearance.rs` | Not restored. They tested the suspension of clients for a check, which is deleted. `slow_links.rs` has the outcome for one flooding client. |
| `faults/members.rs`, `faults/governance.rs` | Not restored. A retirement that never ends still fails its seed, but the number of the operators' retries has no limit. |
| `scenarios/scale-256.toml`, `scale-1000.toml` | Not restored. Neither fits on one machine, and the present limits are already missed ([large runs](large-runs.md)). |
| `protocol/retention.rs` | Nothing to restore. |

The first form of the narrower `awaits_seal` exempted only a liar that announces again, and failed 1 of 3,600 seeds. There a liar showed its opening only to its sibling, which dropped the batch
that all other nodes had acked. The sibling's takeover forgot that opening after each stall, but fetched from the liar first and so got it again. That stops only the liar's firm, until the seal (O4).
Ignoring a lower opening during one's own attempt might end it; that was not tried.

The final checks passed the 1,000 seeds of the test command and the regressions. Of 2,500 fresh seeds one failed, in [an unchanged check](../bugs/added_chain_lowers_firm_expiry.md).
The narrower exemption for forks was not shown to detect more: "O7 fork starts no takeover" passes 500 seeds with either form.
