# Journal

An entry says what the problem was, which options were tried with what results, and what failed. It describes the code of its time, so the
[manual](../README.md#documentation) has precedence. Each bug has a file too, in an [index by mechanism](bugs/README.md).

## Decisions

### Broadcast and confirmation

| Entry | Decision |
|---|---|
| [ack-scheme](decisions/ack-scheme.md) | Cumulative signed acks to every node; linear certificates |
| [dependency-representation](decisions/dependency-representation.md) | A varint vector clock in each header |
| [durable-state](decisions/durable-state.md) | One apply function, one durability rule, salted leaves |
| [confirmation](decisions/confirmation.md) | Clients learn of a delivery only after a quorum has reported it |
| [causal-confirmation](decisions/causal-confirmation.md) | A batch is confirmed after its causal past, instead of after the whole log before it |
| [early-showing](decisions/early-showing.md) | Subscribers see a batch at `f+2` reports, and a recovered node settles each chain |
| [stalled-disk](decisions/stalled-disk.md) | Subscribers read from memory what `q` peers have reported, and a start waits for `q-1` replies |
| [sending-before-sync](decisions/sending-before-sync.md) | Own batches leave unsynced, for a reopened chain after each crash |
| [report-latency](decisions/report-latency.md) | Central nodes no longer wait longer, because their reports are now critical |
| [current-node](decisions/current-node.md) | A timed check against the peers' claims, in which silent peers count as ahead |
| [ack-encoding](decisions/ack-encoding.md) | What an ack signs where; a tree with four tips per leaf |
| [compact-acks](decisions/compact-acks.md) | A dictionary of tips per connection |
| [ack-cost](decisions/ack-cost.md) | Votes indexed on arrival, counted reports, and two bytes per chain |
| [ack-aggregation](decisions/ack-aggregation.md) | A prototype of regional multi-signatures, against all-to-all acks |

### Producers and takeovers

| Entry | Decision |
|---|---|
| [publish-outcomes](decisions/publish-outcomes.md) | A producer stops at its first failure |
| [number-checks](decisions/number-checks.md) | A quorum check per stream, then a lease, and a delayed receipt at a handover |
| [producer-state](decisions/producer-state.md) | No fingerprint in memory; expiry in the headers |
| [ownership](decisions/ownership.md) | One owner chain per producer instead of reservations: the rules, their model and the rejected designs |
| [tokens](decisions/tokens.md) | One owner per producer: the table, its snapshots, and what the simulator found |
| [takeovers](decisions/takeovers.md) | Writer incarnations, handovers by siblings, and what starts one |
| [upgrade-to-tokens](decisions/upgrade-to-tokens.md) | One cut per chain, instead of a position that all nodes agree on |

### Recovery, membership and keys

| Entry | Decision |
|---|---|
| [recovery](decisions/recovery.md) | Acks as replies, and truncation on an opening |
| [snapshots](decisions/snapshots.md) | Any position, derived from one base and attested by chunk |
| [membership](decisions/membership.md) | Epochs without an agreed cut; seals beside early showing, with [all searches](measurements/membership-searches.md) |
| [retirement](decisions/retirement.md) | The firms retire old keys once every voter is ready; `f+1` endorsements then replace them |
| [keys-and-versions](decisions/keys-and-versions.md) | Node keys replace a governance key; a token wraps a node's key; the protocol version rises with an epoch |
| [private-messages](decisions/private-messages.md) | A recomputable session header in each envelope; keys beside the log, with a quorum read |

### Dissemination and the network

| Entry | Decision |
|---|---|
| [dissemination](decisions/dissemination.md) | Pushes along fixed paths under a credit, and pulls: compared with the relays, and why its first version did not drain |
| [regional-relays](decisions/regional-relays.md) | Subscriptions by rank, striping and the replacement of relays |
| [stalled-exits](decisions/stalled-exits.md) | An exit reports each batch to its signer, which repeats an overdue one at the next exit |
| [lying-links](decisions/lying-links.md) | One repair covers all feeds of a path; what liars on links still cost |
| [starved-beside-liars](decisions/starved-beside-liars.md) | Where the time went beside liars and loss on 64 machines; subscriptions that survive congestion |
| [starved-acks](decisions/starved-acks.md) | Shorter waits at starved nodes gain nothing beside liars; the size of the code |
| [late-chains](decisions/late-chains.md) | Leases and postponed delivery instead of earlier fetches |
| [paths-and-parity](decisions/paths-and-parity.md) | One path across regions, with parity under loss; a second path is a setting |
| [packet-loss](decisions/packet-loss.md) | Datagrams with parity, while links lose packets |
| [control-traffic](decisions/control-traffic.md) | Probes replace the keepalive, lag travels in acks, and late reports are pulled |
| [peer-transport](decisions/peer-transport.md) | Queues of log positions over one TLS connection per pair |
| [peer-handshakes](decisions/peer-handshakes.md) | One firm's authorities per handshake; the busiest source loses its connection |
| [congestion-control](decisions/congestion-control.md) | BBR, restarted before it probes its round trip |
| [cold-start](decisions/cold-start.md) | Padding opens TCP windows in advance; one rate for remote links and datagrams |

### Overload and catch-up

| Entry | Decision |
|---|---|
| [pacing](decisions/pacing.md) | Intervals follow a token bucket and the lateness of timeouts |
| [sender-window](decisions/sender-window.md) | The window follows a minimum budget that the committee agrees on, and the share of the disk follows the traffic. |
| [overload](decisions/overload.md) | Measured queueing delay instead of a budget for duplicates; a flood is throttled by its share, and all firms by the mean lag |
| [publisher-overload](decisions/publisher-overload.md) | Shared connections, gradual failovers, and a node that sheds streams while it is behind |
| [scale-collapse](decisions/scale-collapse.md) | Why a lag feeds itself in a large committee, four designs compared, and the small fixes |
| [long-intervals](decisions/long-intervals.md) | The CPU of a node of 1,000, a collapse from equal phases and a short timeout, and many takeovers at once |
| [following](decisions/following.md) | It follows samples of its peers' deliveries; one peer table, scheduler and lease rule |
| [bulk-catch-up](decisions/bulk-catch-up.md) | Numbered ranges in one window, causally earliest first |
| [catch-up-rate](decisions/catch-up-rate.md) | A follower is bound by its CPU alone, takes four acks a second, and becomes live without a gap |
| [catch-up-cost](decisions/catch-up-cost.md) | What a node that is behind costs, its memory, and polling idle cores |
| [admitted-limits](decisions/admitted-limits.md) | Whether the stated limits let one member or client stop others |

### CPU and memory

| Entry | Decision |
|---|---|
| [replica-cost](decisions/replica-cost.md) | A work list of chains, running counts of votes, and the cost of lagging |
| [node-cost](decisions/node-cost.md) | Small cuts in a flat profile; our own TLS records and BLAKE3 lanes are not worth their code |
| [node-threads](decisions/node-threads.md) | Two workers and the allocator's stacks stay; why the cost per message has not fallen |
| [wake-ups](decisions/wake-ups.md) | Two workers, which sleep between polls under load; where the node's CPU time goes |
| [allocator](decisions/allocator.md) | mimalloc with huge pages |
| [signature-verification](decisions/signature-verification.md) | Tables in SIMD lanes against the library's batches, and a cache of valid signatures |
| [simd-hashing](decisions/simd-hashing.md) | Standard BLAKE3, with different messages in the lanes |

### Storage and retention

| Entry | Decision |
|---|---|
| [log-writes](decisions/log-writes.md) | Coalesced commits; buffered writes by default |
| [serial-syncs](decisions/serial-syncs.md) | On a slow device that is not busy, overlapping commits and a copy of the log's tail |
| [log-index](decisions/log-index.md) | One immutable index per segment |
| [damage-repair](decisions/damage-repair.md) | A self-verifying patch per damaged delivery |
| [retention](decisions/retention.md) | Retire, then delete; a budget that is spent, not checked |
| [released-frontiers](decisions/released-frontiers.md) | `released` moves between sampled prefixes of the delivery order |
| [default-retention](decisions/default-retention.md) | An implicit consumer, instead of deleting unread messages |
| [held-space-shares](decisions/held-space-shares.md) | A dynamic threshold for each firm, on the compacted size |
| [retention-forecast](decisions/retention-forecast.md) | A budget that follows the volume, and the time until publishing stops |
| [full-after-return](decisions/full-after-return.md) | A disk is full only once maintenance has stalled |
| [clock-steps](decisions/clock-steps.md) | Monotonic ages, and a wall clock that must be confirmed |
| [shards](decisions/shards.md) | One Merkle root per range, and proofs outside the codeword |
| [shard-correction](decisions/shard-correction.md) | List decoding instead of a Merkle root, so that a node computes only its own shard |
| [compaction-cost](decisions/compaction-cost.md) | A pace set by the missing space, and what reading, certificates and outlines cost |
| [archive](decisions/archive.md) | Self-contained chunks in delivery order, one generation per disk |
| [archive-environment](decisions/archive-environment.md) | The environment may only complete what the file chose |
| [replay-order](decisions/replay-order.md) | A replay reads whole prefixes of generations, and every read checks its order |

### Clients

| Entry | Decision |
|---|---|
| [client-backpressure](decisions/client-backpressure.md) | Node-wide quotas with dynamic shares, on h2 directly |
| [client-scheduling](decisions/client-scheduling.md) | Priority paid in bytes, and one scan for many filters |
| [client-data-path](decisions/client-data-path.md) | Cached reads in the calling task, and replay without hashing |
| [client-waits](decisions/client-waits.md) | Each node gets a share of a timeout, and a partial output line is removed |
| [client-permissions](decisions/client-permissions.md) | A list of serial numbers, and hashes that count as payloads |
| [publish-sessions](decisions/publish-sessions.md) | A session per producer in one call; a sibling tells a busy node from a paused one; filters share their reads |
| [leaving-a-lagging-node](decisions/leaving-a-lagging-node.md) | A producer with late receipts polls its node, and moves if only that node is behind |
| [filter-turns](decisions/filter-turns.md) | Filters wait for their budget without a reservation |
| [whole-batches](decisions/whole-batches.md) | Stored bytes inside the same RPC; cleartext on a Unix socket after the handshake |
| [lookups](decisions/lookups.md) | Headers behind a flag, the node's own delivery times, and sorted pages in each index file |
| [reconciliation-digest](decisions/reconciliation-digest.md) | An end cursor in the subscription, and LtHash in the client |
| [java-client](decisions/java-client.md) | JNI with numbered handles, and publishes in batches |
| [python-client](decisions/python-client.md) | Python polls the Rust futures |
| [ledger-example](decisions/ledger-example.md) | References through `requires`, and every content applies |

### Operations

| Entry | Decision |
|---|---|
| [monitoring](decisions/monitoring.md) | One sample a second; lag in seconds; what counts towards the slack |
| [certificate-renewal](decisions/certificate-renewal.md) | The ceremony, reloading at SIGHUP and graceful shutdown |
| [host-faults](decisions/host-faults.md) | Waits, socket options, descriptors and standard error |
| [orchestrator](decisions/orchestrator.md) | A first start only if all nodes are empty; one factor for all memory limits; polled certificates |

### Testing

| Entry | Decision |
|---|---|
| [simulator](decisions/simulator.md) | Assert each rule on the step that could break it |
| [verification](decisions/verification.md) | The real replica in the model; signing after the mutation |
| [history-checker](decisions/history-checker.md) | Check at the subscriber, merge summaries |
| [liar-placement](decisions/liar-placement.md) | A filter around an honest replica |
| [wan-emulation](decisions/wan-emulation.md) | TCP proxies instead of netem |
| [power-loss-emulation](decisions/power-loss-emulation.md) | An undo log at the node's system calls |
| [many-machines](decisions/many-machines.md) | No coordinator; records that survive their machine |
| [promise-test](decisions/promise-test.md) | Faults from a seed, and disk losses ordered by the broadcast itself |
| [sync-mutants](decisions/sync-mutants.md) | A targeted test for each sync, instead of more seeds |
| [test-time](decisions/test-time.md) | Builds together, then checks side by side on disjoint cores |
| [names](decisions/names.md) | Standard names for types, unless users see the term; old and new names |

## Measurements

### Performance

| Entry | Content |
|---|---|
| [where-the-time-goes](measurements/where-the-time-goes.md) | The main job beside its limit, by stage and by use of the cores |
| [reference-runs](measurements/reference-runs.md) | Each set of 64 machines: its questions and its tables |
| [large-runs](measurements/large-runs.md) | The same for 256 to 1,000 machines |
| [one-machine](measurements/one-machine.md) | Version 0.2.0 against the previous release and the baseline, and what stands in the way of each missed goal |
| [roofline](measurements/roofline.md) | The limits of the network, disk and CPU, and other systems on the same machines |
| [scale](measurements/scale.md) | Compressed acks in the log, the trials with 256 and 1,000 nodes, 64 nodes on one machine, and the limits at 10,000 |
| [baseline](measurements/baseline.md) | The commit that later versions are measured against |
| [reference-load](measurements/reference-load.md) | Runs on 64 machines, and why the p99 at 50,000/s misses its goal |
| [overload-drain](measurements/overload-drain.md) | Whether an overloaded committee drains |
| [cost-of-fixes](measurements/cost-of-fixes.md) | What the bug fixes cost together |

### Checks

| Entry | Content |
|---|---|
| [checks-of-takeovers](measurements/checks-of-takeovers.md) | An independent check on real processes, failover times, and verdicts on changed tests |
| [checks-of-tokens](measurements/checks-of-tokens.md) | What a move and a failover take across regions, and races for one number on real processes |
| [changed-tests](measurements/changed-tests.md) | Whether the tests that changed with confirmations and later fixes are as strict as before |
| [api-manual](measurements/api-manual.md) | What a Java client needed from the manual |
| [test-exemptions](measurements/test-exemptions.md) | An independent check of exemptions and of tests that changed after a failure |
| [checks-of-confirmation](measurements/checks-of-confirmation.md) | Independent fault runs of early showing, overlapping commits and subscriptions, and of their changed tests |
| [checks-of-tokens-and-epochs](measurements/checks-of-tokens-and-epochs.md) | Independent fault runs of tokens, the upgrade, epochs and showing from memory together |
| [checks-of-keys-and-privacy](measurements/checks-of-keys-and-privacy.md) | Independent fault runs with liars, seals, retirement and power losses; the envelope against a lying sender; eight finds |
| [checks-of-promises](measurements/checks-of-promises.md) | The promises of 0.2.0, and an independent check of each under faults, including retirement, outlines and the runbook |
| [checks-of-changed-tests](measurements/checks-of-changed-tests.md) | Which tests became weaker with tokens, epochs and the new dissemination, and what would restore them |
| [checks-of-keys-and-sending](measurements/checks-of-keys-and-sending.md) | An independent reading of retirement, seals, B12, the window and headers: two hangs |
| [checks-of-bootstrap-and-margins](measurements/checks-of-bootstrap-and-margins.md) | An independent reading of the first start, restored outlines, the margin of C1 and their changed tests: three bugs |
| [checks-of-commits](measurements/checks-of-commits.md) | An independent reading of overlapping commits: two defects of the start, and the changed tests |
| [checks-after-fixes](measurements/checks-after-fixes.md) | Seeds, scenarios and reproductions after a series of bug fixes |
| [checks-of-scenarios](measurements/checks-of-scenarios.md) | Every one-machine scenario on a saturated machine, and the regression scripts of earlier bugs, on 0.2.0 |
| [membership-searches](measurements/membership-searches.md) | Every search of the membership models |
