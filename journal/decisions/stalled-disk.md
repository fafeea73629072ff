# A stalled disk stops a node's votes, not its subscribers

## Problem

A subscriber saw a message only after its node had synced the batch, the delivery and the confirmation. On 64 machines, one disk's commits took up to
3.5 s for 25 s, and its subscriber was 15 s late with an idle CPU. A machine that waits for cores has slow commits too, because its kernel threads wait.

## Options

| Option | Result |
|---|---|
| Show from memory at `f+2` reports, as B10 does durably | Rejected. Only two honest peers need hold the batch, so every crash would need S7's settlement, which one liar can block. |
| Count the node's unsynced delivery beside `q-1` peers | Unsafe for P4, by the model: one honest holder of four nodes may remain. |
| **`q` peers' reports (B11), and a barrier at each start (S8)** | Chosen. Its floor is that of a receipt, 368 instead of 275 ms, so a healthy disk still decides first. |
| Record that the node may show from memory, and wait only after such a run | Not built. The first stall would be unprotected, or the record always set. Only an empty log is exempt. |
| Limit S8's wait to what fits in memory | Rejected. A quiet chain's last batch depends on the whole backlog. |

## Safety argument

Let node R show X from memory, and crash. The reports of `q` peers satisfied B8, and were durable before they left.

**P1, P5.** At least `q-f` honest peers hold X. That is more than B9 demands, where R is one of the `q`. So S4 restores it after each disk loss.

**P2.** No vote changes. R's own unsynced vote may be in its certificate, but the honest reporters have theirs.

**P3.** A cursor names messages, and no log index. Every honest node delivers X, so the cursor is valid everywhere. The restarted R treats it like
one from another node: it serves it once it has delivered all of it, in whatever order and with whatever links between copies.

**P4, for subscribers.** R shows its confirmations in log order, and each is closed under B9's prerequisites together with the earlier ones.

**P4, for R's next message.** Its batch depends on what R has delivered, so R must have X again. Any `q-1` of its `n-1` peers include one of the `q-f`
honest reporters, because `2q-f > n`. That one replies after R's start, by the nonce, and so after its report. If it has lost its disk since, it
replies only after S4. So its reply covers X.

**Liveness.** R waits for each reply separately, so a false one only leaves it to the `n-1-f >= q-1` honest peers. An honest reply may name an unsynced
delivery that a crash then loses, so R keeps each peer's lowest heights.

**S7 and S8 are one count with two mechanisms.** With `k` reporting peers, a node needs replies from `n-k+f`: `q-1` here, and all for B10's `f+1`. But S4
does not restore B10's holders, so S7 also needs equal incarnations, durable state and its other cases. A common implementation would give every start those.

## What was checked

The confirmation model has a node that shows X from memory and crashes (`stalled=` in `searches.txt`).

- Exhaustive, without a violation: ten searches with 4 to 7 nodes, up to two disk losses, forks and handovers, of up to 6.5 million states.
  Seven nodes with a fork did not finish in 9 GB.
- Random, without a violation: 603,000 executions with 7, 16 and 64 nodes and three disk losses, of which 262,000 showed X from memory.
- All six mutants break P4: counting the node's own report, reports without B8, no barrier, `q-2` replies, a reply from before the start, and one from a recovering peer.
- Only argued: P3, the order of several batches, and liveness.

The simulator's subscribers read from memory, and three in ten disk stalls end with a power loss. It checks the holders of each such message, and that the
next process's messages follow it. Of 600 seeds, 144 read from memory, and 7 started a node that had lost such a message.

## Design

- The replica needs no third frontier. It releases its unsynced confirmation records in order, once each has one more report.
- The store treats those records as a segment after the active one, which only subscribers' readers see. Receipts, certificates, peers and maintenance do not.
- The driver asks only while a commit has run for 5 ms, so a fast disk pays one more reference per batch and a copy of each delivery record.
- The limit on unsynced bytes rises from 32 to 256 MiB only while `q` peers have reported a delivery that is not durable here. If all disks are equally
  slow, a quorum thus keeps the low limit, which protects its acks from a flooding chain.

## Measurements

`scenarios/stalled-disk.toml`: 4 nodes at 5,000/s, of which one has syncs of 2 s and no publisher. One run each with the `simulation` profile, on 4 cores of
a machine with a load average of 50.

| | Completion p50; p99, ms | Peak memory, MiB |
|---|---|---|
| Before | 16,470; 30,890, and growing | 238 |
| Now | **16; 33** | 254 |

With publishers on that node too, p50 fell from 44,590 to 19 ms. But their messages took up to 30 s: receipts kept arriving slowly, so they did not fail over.

## Costs

A restarted node refuses publishes until it has caught up, where it used to accept them at once. A node that cannot catch up, because it was abandoned, publishes
only after `--rejoin`. With exactly `q` nodes running, nothing is shown from memory, but then every message waits for that disk's votes anyway.

## On real processes

Seven nodes at 600/s passed the checker with and without [B12](sending-before-sync.md), in one run each: one node lost power during a stall of its disk, and
later all did while two disks stalled.

Memory does not cover a disk that is too slow for the load. On 64 machines, one wrote about 25 MB/s for 35 s, and its subscriber fell 40 s behind.

## A disk that is slower than the load

At 100 MB/s, that episode left 2.6 GB unwritten. No option within 1 GiB keeps every byte, so the node has to show batches that it does not store. None is built.

| Option | What it needs, or why not |
|---|---|
| More memory | Each 256 MiB cover 3.4 s more. |
| Compaction or compression before the write | Payloads are incompressible, and a shard needs a closed range, which a quiet chain takes 8 s to fill. |
| The subscriber moves to a sibling | Clients do that once the node is no longer current (C1). It does not help a firm with one node, or a subscriber that is pinned to one. |
| **Omit the bodies of batches that `q` peers have reported, and fetch them later as [patches](damage-repair.md)** | The smallest design: the log keeps its order, and 3% of its bytes. See below. |
| A second delivery frontier in memory, with the log catching up behind it | It leaves the log alone, but needs a second copy of the delivery state, and every byte twice. The log's frontier must also deliver in the order that was shown, or subscriptions need two sources. |
| Skip as after a snapshot (G5) | A skip is only for what every holder has released, and replays would have a gap. |

Omitted bodies have a short argument. The first node to omit a batch has `q` reports from nodes that stored it, so `q-f` honest nodes hold it, as for B11. P3
and P4 then follow from S8 unchanged, because the node's deliveries are durable or covered by that barrier. What is missing is larger than that:

- A start replays batches from their bodies, and treats damage after the checkpoint as a disk loss. The record would need the batch's summary instead.
- The node must release nothing above its first missing body, or the peers would delete it (G1). A node that stays too slow then fills their disks.
- It must not count as a holder for fetches, shards or S4 until it has the patch. Its ack says otherwise today, and later acks cover all earlier heights.
- Patches are one file per batch with a certificate, for rare damage. This case has 55,000 batches.
