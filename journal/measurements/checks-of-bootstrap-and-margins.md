# A review of the changes from de926719 to f01329ba

A model that had written none of these changes read them for lost data, wrong answers, and faults that one liar or one crash spreads. It had half an hour, and ran no real processes.
It found no lost message, fork or unauthorized access.

## Findings

Each of the three bugs has a test that failed. The other verdicts come from reading.

| Change | Verdict |
|---|---|
| The margin of C1 | **[Two bugs, one fixed.](../bugs/margin_differs_between_nodes.md)** Liars alone cannot move the median of the ack counts beyond the honest ones. |
| A full node's entry | **[One bug, open.](../bugs/full_node_misses_entry.md)** The limit of 2/32 still holds, so no disk overflows. |
| `node run --bootstrap` | A node formats only if every other node of the genesis committee reports an empty directory during one wait. Those reports need not be simultaneous, but the first store that the node meets ends the wait. S2 still follows. Added nodes are not asked, so a file of epoch 0 relies on one honest node of the genesis. A liar can [disturb the first start](../decisions/orchestrator.md#first-start). |
| Openings in a retirement | No finding. The record that ends a chain's reports precedes the truncation, and a certified opening stays. |
| Outlines from peers | No finding. They derive from verified ranges and patches, and a base needs `f+1` attestations. A node without space for the result downloads the same ranges every 5 s. |
| Snapshots after an abandonment | No finding. The peers' claims move a base only within the node's own stable heights, and a skip stays within what is released and stable. |
| The takeover trigger | No finding. A pause counts as two ticks, any frame or newer ack of the sibling resets its silence, and the backoff applies. |
| The exit monitor | No finding. It has one entry per uncertified batch that it has pushed, and each repetition skips an exit, of which at most a third are skipped. |
| Reloading and `any_serial` | No finding. Only the firm's own CA counts, and open connections are checked again. An invalid certificate or committee file also delays a revocation, with a warning. |
| The Java client's queue | No finding. One lock orders messages and futures, and every future without an outcome from Rust ends as unknown. It missed a deadlock of two actions that both close their client, which another check found. |

## Changed tests

| Test | Verdict |
|---|---|
| `awaits_seal` in the simulator | **Was weaker; tightened.** The exemption for 8 announcements is gone. Its successor exempted a chain for good after one announcement or undelivered opening at any time after the fault phase, so it could hide a stall beside a liar that then fell silent. Only one that arrives over 30 s later counts now. It exempts only the liar's firm, and producers that depend on it. Seeds 0 to 999 and the 47 that had ever failed pass. |
| The simulator's operator reinstates at `ReinstatementNeeded` | Weaker, and needed: a floor that keeps moving can overtake every transfer. The warning takes 30 s of overtaken transfers, so another stall still fails its seed. |
| `d3_outline_files_are_deleted_after_the_cut` | As strict. No base exists at the old time. It now removes both copies, and allows half the bytes. |
| `g5_unstable_floors_permit_no_skip_…` | **Had lost its old set-up; restored** as `g5_peers_with_unstable_floors_attest_a_stable_snapshot`, with the same limit on the skip. That node must now also catch up. |
| Three `m8_` tests with openings of the old epoch | As strict. Their earlier openings are now malformed, which `s5_opening_needs_reports_of_its_own_epoch` asserts. |
| The deleted mutant `M8 opening of a revoked key counts` | Obsolete, if a removed key can sign no opening of a later epoch. `m7_removed_key_signs_no_handover_in_a_later_epoch` now asserts that. |
| `o5_timeouts_double_…`, `lying_links.rs`, `regions.rs`, `compaction_work.rs` | Stricter. |
| The forecast's unit tests | As strict: the same four cases with exact values for the new formula, and four more tests. |
| `equivocation_is_exported_…`, `documents.rs` | The same assertions. The first now runs in epoch 1 instead of 0, and the second reads the list of tests where it has moved. |
| The scrub of outline files | The test of copies went with the copies. Its successors have the same three faults, but each only with or without a restart. |
| `scenarios/reference-*.toml` | **Weaker, and not restored,** because they need 64 machines. The limits of p99 rose: from 450 to 750 ms with liars, from 550 to 750 ms with silent nodes, from 350 and 600 to 500 and 700 ms with loss, and from 440 and 480 to 500 ms with a returning node. The burst lost its limit of 5 s on any message. Three runs no longer wait for the log's first pass, and no node falls silent under load. The liars, the time to become current and the p99 around the burst are stricter. |

## The floor of an added chain

The same model read the later fix of [`added_chain_lowers_firm_expiry`](../bugs/added_chain_lowers_firm_expiry.md), and searched a Python transcription of its formula, not the Rust code.
The search had the times 0, 1, 2 and that of a closing batch, all dependencies, all seals and all delivery orders. The firm's expiry time never fell.

| Nodes of the genesis, and added ones | 1, 1 | 2, 1 | 1, 2 | 3, 1 |
|---|---|---|---|---|
| States | 616 | 27,104 | 309,760 | 1,192,576 |

It had no legacy header. One with the highest expiry time counts as 0, so the time can fall there (read). A second content would then need a liar before the upgrade and a lying added node.

## Afterwards

The earlier limits of p99 in `scenarios/reference-*.toml`, and the burst's limit of 5 s, were restored. The phases stay shortened.
