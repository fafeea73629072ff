# Pushing along fixed paths, and pulling what peers offer

It replaces the relays that [collapse](scale-collapse.md). The first version, which the sections up to [Draining](#draining) describe, was far better than
they were against liars that drop pushes, and **worse under overload** and on cold connections. [Draining](#draining) has the causes and the present design.

## Design

`replica/dissemination` has one interface, `Disseminator`, and `replica/timing.rs` derives its periods from the ack interval.

| File | Job |
|---|---|
| `overlay.rs` | Up to 10 neighbors in a circulant graph, one partner per region, and each feed's exit and entry |
| `links.rs` | Credit, and one write per link and tick. The only new frame is `LinkUpdate`. |
| `pusher.rs` | Pushes along the path, skips peers without credit, and announces to the other neighbors |
| `offers.rs`, `batch_puller.rs` | One kind of request for a new, a lost and an old batch; the budget for duplicates; fork probes |
| `ack_puller.rs` | Pulls acks in a large region, and after the announcements of partners and of the rotating link |
| `subscriptions.rs` | A feed that needed a repair is pushed by the peer that repaired it, until its own path works |
| `responder.rs` | Serves a neighbor each recent batch once from memory, and all else from the log at low priority |
| `backlog.rs`, `certificates.rs` | The lag, and certificates within half a core |
| `scheduler.rs`, `ranges/`, `refetch.rs` | Almost unchanged. Ranges start only beyond a window, or for compacted data. |

It deletes routes, leases, detours, relay backoff, overload levels, the loss detector, the follower's four modes and steps, feed replays,
direct acks and `HeightMask`. Without unit tests, these parts have 62 constants instead of 86, but **4,291 lines instead of 3,902**.

It differs from the [proposal](scale-collapse.md#recommendation) in five points:

- **One copy of a batch crosses regions,** and two of an ack. Two copies take 14 times the payload, and the goal is at most 10.
- **The entry pushes to its neighbors.** With one copy it must serve all of them anyway, and pulling instead took 479 ms instead of 471, and 1.55 cores instead of 1.50. Only the first entry of a
  feed pushes, so liars cannot make every node of a region send to all others. A substitute only announces.
- **Credit is a time.** A peer echoes sequence numbers. One that is a round trip and a stall timeout late relays nothing. It is still pushed
  to for 1.5 s, because a queue costs it less than pulls do. No byte limit has to match a rate or a distance.
- **There are subscriptions.** The proposal's model took 1.9 s against dropping liars without them. A feed has at most one, three timely
  duplicates end it, and a congested node has none. Without them, the run with 21 dropping liars takes over 4 s and does not drain, instead of 508 ms.
- **A node that is behind gets acks directly from their signers,** as a follower did. On its links they waited up to 2.5 s behind its own backlog.

With one region, or one node in each, a sender still pushes to all peers, and acks serve as announcements.

## Results

`scale_collapse`, one deterministic run per cell: 64 nodes of 3.5 cores, 50,000 messages of 2,000 bytes a second, skew 1. **Nothing ran on
real processes.** The relays are 87f4316, and the patch was on a8c7562: both confirm in causal order at `q` reports, and have no parity and no
warmed connections. Cells are the highest p99 in ms of a second at the last node, and after a semicolon that of the last second. The fault
starts at 2 s, and at 1 s in the burst. [`experiments/dissemination`](../../experiments/dissemination) has the commands and every second.

| Case | Relays | Patch | Bytes across regions per payload byte, at the end: relays; patch |
|---|---|---|---|
| No fault | 473 | 484; 471 | 7.6; 7.7 |
| 3 nodes with 1 core for 3 s: all nodes | 1,643; 455 | **805**; 453 | 8.0; 7.7 |
| The other nodes in that run | 782 | 686 | |
| 1 node paused for 3 s: all nodes; the others | 4,205; 799 | 3,463; 769 | 7.7; 7.8 |
| 0.1% loss | 591; 486 | 514; 488 | 7.7; 7.8 |
| 21 silent | 1,613; 663 | 1,521; 665 | 4.5; 5.3 |
| 21 silent, and 0.1% loss | 1,681; 1,188 | 1,428; **794** | 4.7; 5.5 |
| 21 liars take credit, and send no batch or ack | 1,972; 662 | 1,538; 695 | 4.6; 5.3 |
| 21 liars ack, and forward and serve nothing | over 6,068; does not drain | **1,116; 508** | 3.7; 9.5 |
| 13 such liars, 0.05% loss, a region paused for 5 s: the other nodes | over 14,607; does not drain | **1,048; 522** | 8.1; 10.4 |
| That region | Not current after 10 s | Not current after 10 s, at about 4 s of lag | |
| One sender has all the load, on cold connections | 627; **503** | 657; 657 | 7.3; 6.9 |
| Twice the load for 4 s, on 1.5 to 2.9 cores | 5,578; **484** | 7,153; **does not drain in 12 s** | 8.6; 25.9 |
| 256 nodes, no fault, skew 0.7 | 561; 556 | 595; 593 | 12.0; 11.6 |

| Median node without a fault: relays; patch | Cores | Writes/s | MB/s sent by the busiest node |
|---|---|---|---|
| 64 nodes | 1.44; 1.50 | 1,588; 1,812 | 116; 116 |
| 256 nodes | 2.14; 2.02 | 2,805; 1,650 | 239; 155 |

The dropping liars also reproduce, for the first time in a simulator, a collapse of the relays at 64 nodes. The model charges constants for
the replica's work. Its real time was not compared, because the machine was overloaded.

**Two copies of a batch** (`BATCH_COPY_COUNT`) gave the same p99 without a fault, 471 ms, for 14.0 times the payload and 1.62 cores. Under faults
they took 2.1 to 3.2 s. **That says nothing about a second path:** 10% of the bytes then arrive twice, which uses up the budget for duplicates
and delays every repair. Exempt the second copy before comparing again. Parity was not compared.

## What failed

| Version | Result | Cause and change |
|---|---|---|
| A budget of 2% and 4 MB, beyond which repairs wait 1 s and none is repeated | Dropping liars: over 3,800 ms. Without any budget: 880; 465. | The onset duplicates 10% for 2 s. Once the budget was gone, each liar held its requests for seconds. |
| Only repeated requests count against it | The burst sent 54 times the payload across regions, and 79% were duplicates. | Under overload the duplicates come from first requests that overtake a queued push. Now all count, the allowance is 10% and 8 MB, and the delay rises gradually: 21%. |
| At most 4 requests per chain | A striped chain stayed over 100 batches behind. | Half of its stripes were missing, and each hole is a request. The limit is now 8 MiB. |
| An entry is skipped at its first late echo | One hot sender: 2,114 ms, and 759 after the change | Each substitute repeated slow start. Credit now lasts three times as long while echoes keep arriving. |
| Every node of a region repairs from other regions at once | One hot sender: 14.9 times the payload; with 3 of 8 nodes, 11.0 | The others now wait 400 ms. With dropping liars, the onset rose from 880 to 1,092 ms in the same change. |
| A congested relay is replaced by any healthy node | Part of the burst's 54 times | The last healthy node got all feeds. Only the next node is tried now. |
| A late neighbor gets announcements at once | Two tests of slow links did not recover in time. | Pulls wait for the node's own input delay and leave holes. It is now pushed to until it is behind. |
| A request to another region holds back a neighbor's offer | The first second: 570 ms instead of 487 | The neighbor is asked too. |

## What the first version lacked

1. **Overload.** In the burst, nodes keep pulling from other regions (25 times the payload), 8 to 21% are duplicates, and the median node
   fetches 23 certificates a second. My guesses, none confirmed: a node that is behind asks remote links at once, and its congested neighbors
   lose their preference; it alternates between behind and live, and each switch costs a gap and duplicates; the scheduler's 48 MiB queue
   seconds of work at a slow node, so its claims are stale. Let one node per region fetch a backlog, and limit the credit to about 300 ms.
2. **Any duplicate counts against the budget,** so one liar that repeats batches can add 2 s to every repair. Count only heights that this node requested.
3. **12 tests fail:** under overload, for latency, and for the choice of peers. None of their limits was changed.
4. Send `LinkUpdate` in datagrams too, or a lost segment takes the credit of a link whose batches arrive. Then compare copies and parity.
5. The test liar drops pushes (`selective_relay`) and ignores requests (`ignore_fetches`). It does not yet send false announcements,
   echoes or loads, or repeat batches to end a subscription.
6. Not replaced yet: report requests, periodic probes, lag broadcasts, the stretch, the input delay meter, and the lag verdict that
   postponement needs. The scheduler still has its 16 constants, and `plan_pull` should be split.
7. The mock peers of `node_cost` and `replica_cost` echo nothing, so those benchmarks stop forwarding after 1.5 s. The metric `overload_level`
   becomes `congested`, which needs a changelog entry. So does the wire version, if version 5 has been released by then.
8. Not run: 256 nodes under faults, the collapse of [scale-collapse](scale-collapse.md), 1,000 nodes, and any real cluster.

## Tests that the patch changes

- Deleted with their mechanism: relay backoff (2), overload exclusion (2), feed replays (2), direct acks, and the unit tests of overload
  levels and loss. New: skipping a congested entry, the entry's pushes, serving once, a neighbor that never serves, the rotating link, update
  validation, the overlay and the timing inequalities.
- **Weaker or different, so they need a second opinion:** `regions.rs` allows pulls inside a region, gives a silent relay 40 batches instead
  of 20, and expects 9 to 13 acks instead of 15 at a node that is behind. A batch that one peer has acked is fetched after 44 ms instead of 1 s,
  and the mutant for that wait is gone. A node of 256 is behind after 2.9 s instead of 6.
- Only the set-up: the stretch test waits 10 ms instead of 100, because more timers end a stretch sooner. The slow uplink of `clearance.rs` passes
  link updates. `s5_adopted_branch…` blocks two peers, since one is no longer needed in time. `s4_recovered_node_casts_no_vote…` selects acks by
  signer, since the node now forwards others'. The liar of `early_showing.rs` no longer reuses ack counters, since peers return its earlier acks. The scripted peers of `catch_up` push under credit.

## Draining

The burst of the table above also fails at 32 nodes, in a quarter of the time:
`scale_collapse --nodes 32 --skew 1 --seconds 12 --fault-start 1 --fault-seconds 4 --burst-factor 2 --cores 1.9 --spread 0.33`.
I printed each node's CPU, bytes by kind and requests for every second, and then every request of one node. **The nodes that were behind were idle:**
0.7 of 2.3 cores, with 37 MB/s of new batches and up to 55 MB/s of duplicates. None of the three guesses above was the cause. The trace showed a loop of three faults:

1. **Holes were filled one per round trip.** A rule against small requests allowed one at a time near a chain's end, and a striped chain has a hole at every
   fourth height.
2. **One height was requested from 15 peers in one step.** A request to another region did not count while a neighbor had announced the height, but the
   choice of the peer then preferred another distant one, and so on.
3. **Those duplicates exhausted the budget,** which delayed every claim by 2 s. That is more than the lag at which a node is behind.

`pull_planner.rs` now makes one pass over a chain's heights per tick. A request holds back those to peers of its own class (local, remote, failed) or a later one.
The budget only stops repeats, and counts only responses to this node's requests. Each row below adds to the one before. Cells are the last node's p99 in ms.

| Version | Highest | 7 s after the burst | Duplicates, at most |
|---|---|---|---|
| The first version | 6,659 | does not drain | 24% |
| One pass, classes, no delay from the budget, no holding of announcements | 5,222 | 1,287 | 30% |
| Claims wait 400 ms more in a region where most nodes are congested (dropped later) | 5,429 | 1,412 | 25% |
| A congested entry announces instead of pushing | 3,799 | 1,317 | 23% |
| A late neighbor gets announcements | 4,494 | 1,327 | 22% |
| A lagging node makes no second request to a neighbor | 3,383 | 1,090 | 18% |
| Without the wait of the third row | 3,544 | 507 | 22% |
| A batch is forwarded although its certificate came first | 3,667 | **500** | 23% |

The runs are chaotic, so a difference of 20% in the highest value means nothing. These did not help: a wait of 800 or 1,600 ms in a congested region (4,039 and 6,489 ms,
because a pull from another region also moves work to faster machines); one first repairer instead of a third of the region (3,769 ms, and it does not settle beside
dropping liars); no announcements of what an entry has pushed (equal here, and 2,072 instead of 1,274 ms at the onset of dropping liars); a shorter hold of congestion.

**Subscriptions stay.** Without them the burst is the same (3,596; 476 ms), but 10 dropping liars among 32 nodes cost 1,207 ms for good, instead of 393.

**Late neighbors pull.** One of 32 nodes with 0.3 cores for 4 s: with pushes for up to 1.5 s it peaked at 4,119 ms and was current 4 s after the fault. With announcements it had
3,253 ms and 2 s. The first version had found the opposite, because it held announcements back for the node's own queue.

### Frames, not bytes, kept a starved node behind

In `starved_node_stays_current_once_its_queue_has_drained`, the node has 15% more CPU than receiving takes. It got 400 acks and 230 link updates a second, sent as many,
and paid two more frames for each pulled batch. Its p99 rose to 4,372 ms. Now:

| Change | Highest p99 of that test, in ms |
|---|---|
| No empty link update; no end frame after a response from memory; no announcements to a congested node of what its entry offers; a *write interval* that grows with the queue | 1,750, and it does not settle |
| The interval also thins the neighbors' own acks, which had flushed every write, and the node's own acks | 477, and then about 230 |

The node's own tick must not follow that interval: at 240 ms, its window allowed a catch-up half of the rate.

### Repeats on a full link

`burst_above_the_capacity_of_all_nodes_drains_with_few_duplicates` ended at 180 to 940 ms with each small change of a constant. Counting bytes by cause showed that up to 25% of one
node's input repeated requests whose responses waited in its own queue. A congested node now counts each batch of a peer as progress of the later requests, and a timeout covers
the queues at both ends. The copies per node fell from 1.05 to 1.00, and the test ends at 145 to 180 ms with all five sets of constants. The measured queue also decays
instead of dropping to zero, because connections are read in turn.

Two more faults: a node that was behind waited for pushes that were not coming, so across 200 ms it never got under the lag at which they resume. And it could not
subscribe for 5 s afterwards, which a node without neighbors needs.

## What real machines showed

On the [fourth set of machines](../measurements/reference-runs.md), a quarter of the machines lost whole cores for 10 to 300 ms at a time. A third of the nodes counted as congested, a fifth of all
received bytes were duplicates, 14 to 24 times the payload crossed regions, and the starved hot sender fell 15 s behind its publishers. The simulator had shown none of that, because its
machines were slow evenly. It now has `--pause-rate`, with the same pauses for every version, and `--slow-hot-node`.

### Pauses

`scale_collapse --nodes 32 --skew 1 --seconds 14 --pause-rate 1`, one run per row. Cells are the mean over 12 seconds of each second's p99, in ms.

| Variant | Last node | Median node | Cores | Writes/s | Bytes across regions |
|---|---|---|---|---|---|
| As on those machines | 585 | 466 | 1.27 | 876 | 8.6 |
| All connections start with open windows | 606 | 497 | 1.27 | 869 | 7.8 |
| The same, and no least write interval under congestion | 571 | 458 | 1.26 | 988 | 8.0 |
| Congestion needs a queue in three checks | 524 | 417 | 1.23 | 985 | 7.8 |
| **In four** | **501** | 425 | 1.22 | 1,009 | 7.6 |
| In four, open windows | 506 | 426 | 1.23 | 1,015 | 7.5 |
| The same, and stripes from 64 KiB instead of 16 | 495 | 411 | 1.17 | 867 | 7.4 |
| In four, open windows, a second path | 498 | 417 | 1.38 | 1,178 | 12.6 |

**The reaction cost more than the pause.** One pause made a node congested for 5 s, which moved its feeds to substitutes, whose neighbors pull, and slowed its own ticks. I had blamed slow
start on the substitutes' connections, and the second row refutes that. With `--pause-rate 3`, four checks and 64 KiB together took the last node from 1,088 to 714 ms, and the bytes from 9.7 to 7.6.
The size for stripes is 1 KiB per member, between 16 and 64, because the interval grows likewise. At a fixed 64 KiB, a sender of 2 MB/s at 10 ms intervals used one cold connection, and a cut cost 634 ms instead of 365.

### Subscriptions that did not end

I found these by reading. The simulator showed no difference under pauses, so their share of the real duplicates is not measured.

- A second copy that came late counted as a failure of the path, **also if it was the subscription's own.** A subscription at a distant partner then never ended.
- Any two repairs within 30 s counted as one lasting fault, which held the path's subscriptions for up to 22 s. Now only a relapse does: a failure within 2 s of a subscription's end.
  On cold connections, that took a tenfold load from 3.9 copies and 489 ms to 3.5 and 366.
- Without any hold, the copies in flight ended a new subscription, and `withheld_batches_add_less_than_one_hop` failed (550 ms instead of 310). With at least 500 ms it passes, and the
  tenfold load has 3.0 copies and 351 ms. But `node_with_a_tenth_of_the_needed_bandwidth_delays_no_other` then had 660 ms against its limit of 655, and 667 with 1 s. I did not find
  out why, so **that hold applies only without relays.** Holding a relapse for 4 s at once did not fix the first test, and failed the second.

Subscribing only after 500 ms of failures did not lower the bytes under pauses (7.5 against 7.6), and failed the tests with dropping liars. Subscribing to one feed first, and to its path later, did not settle in time either.

### A starved hot sender

`--nodes 32 --skew 1 --hot-share 0.1 --slow-count 1 --slow-hot-node --slow-cores 0.6 --fault-start 1 --fault-seconds 10`: node 0 publishes 21 MB/s, and **sent 160 MB/s.** Its small acks overtook
its batches, which waited in its own output for their exits. So every region saw a gap, and repaired it from the only node that claimed the batch, which lengthened the queue.

| Variant, each added to the one before | MB/s that it sends after 8 s | Its unconfirmed messages |
|---|---|---|
| As on those machines | 170 | 54,600, rising |
| It is never its own exit while congested, serves no subscriptions, and its claims wait 400 ms | 156 | 57,000, rising |
| Its claims on its own chain wait 1.5 s in other regions | 27 | 8,800, varying up to 14,800 |
| A congested node's pulls of delivered heights take credit | 22 | **6,900** |

Exempting such a sender from the thinning of acks gained nothing consistent (6,600 after the third row, and 5,900 after the fourth with a larger lag), and neither did halving the queue that the credit allows.

## Against the goals

[`measure_goals.sh`](../../experiments/dissemination/measure_goals.sh) at a0c40f9f, one simulated run per row: 64 nodes and 50,000 messages a second. Cells are the p99 in ms at the 90th percentile node.

| Case | Goal | Worst second | Last second | Bytes across regions, last second |
|---|---|---|---|---|
| No fault | 450 | 379 | 376 | 7.7 |
| A jump from idle | 1,000 | 381 | 380 | 7.6 |
| 1 node paused for 3 s | Within 10% | **557** | 365 | 7.8 |
| 3 nodes with 1 core for 3 s | | 558 | 371 | 7.9 |
| 21 silent; with 0.1% loss | 750; 1,000 | **1,247; 1,307** | 494; 497 | 5.1; 8.7 |
| 21 dropping liars; with 0.1% loss | 750; 1,000 | **921**; 938 | 409; 413 | 9.1; 17.4 |
| 13 such liars, 0.05% loss, a region paused for 5 s: the last of the other nodes | 1,500 | 888 | 417 | 18.3 |
| 100,000/s for 10 s | Drains in 5 s | 395 | 363 | 7.6 |

On the fifth set of real machines, 0db5919a had a steady p99 of 554 ms at half of the subscribers and 639 ms at 90%, and 9.0 times the payload crossed regions.

What stands in the way:

- **The onset of a fault** costs a repair delay and a round trip to another region, and again for each faulty peer that is asked. In the simulator, the goals of this table hold once the paths have moved.
- **A node with liars on all its links now delays every node,** at a steady p99 of 2.2 s (`measure_goals.sh BIN eclipse`; 431 ms before 0db5919a). It is not traced. Probably that node
  lags, hands its stripes only to its lying neighbors, and its own claims then wait the 1.5 s that protect a starved sender.
- **On the fifth set, 21 liars had a p99 of 30 s, and a burst 14 s.** Both fit a hot sender's window divided by its receipt time. The simulator shows neither.
- **A returning region** is not current within twice its absence: 10 s after its return, its last node was still 6 s behind. That run precedes the repetition of a blocking range request.
- **Real machines with pauses still get 2 to 14 MB/s twice inside their region.** Probably they read a neighbor's announcement before the entry's push. Delaying those announcements by one round is untried.
- **`regions-32` misses 343 ms.** On a quiet machine its p99 was 402 ms, 361 with intervals of 20 ms (27% more CPU), and 345 without wake-up moderation too (45% more).
- **The code is not shorter.** It has 4578 lines against the relays' 3,902, and 60 constants against 85, counted without unit tests over dissemination, fetching, the peer table and their frames.
  The lag verdict that postponement needs and the pacer's stretch remain. The next cuts are the ack puller, if acks were pushed along a tree and repaired only by subscription, and the scheduler's wait for busy peers.
- **Credit is a time, and subscriptions have no byte budget.** Their bound is one more copy of the stream.

## The parameters at de926719

The design as these trials left it, with each threshold. The constants in `replica/timing.rs`, `replica/peers` and `replica/dissemination` have the current values.

### Paths

A node has up to ten *neighbors* in its region, and one *partner* in each other region: the node with the same index there.
Each signer has ten *feeds*: its acks, its batches below 1 KiB per member (16 to 64 KiB), and eight stripes of larger batches. A feed leaves its region at an
*exit*, which is the signer, or for a stripe one of its neighbors. The exit pushes it to its partners, the *entries*, and they push it to
their neighbors. Acks take a second exit too. Every other node announces what it gets to its
neighbors, which pull what they lack.

A peer has *credit* while it echoes sequence numbers within a round trip and a *stall timeout*: 40 ms plus three ack intervals.
An exit or entry without credit is skipped for the next node, and a neighbor gets announcements instead of batches.

Nodes exchange their round trips to a quorum. The most remote ones set the tail latency, so under sustained load they send two
batches per ack. Configuring an interval turns this off.

### Repairs

A batch that a neighbor or partner has acked is pulled after 40 ms and an ack interval. Only a third of a region asks other regions
that early. The other nodes wait 400 ms more, as they do for the claims of all other peers. Partners and one rotating peer also
announce their newest acks once per interval, so reports cross a cut through any node that reaches both sides. A certificate is fetched after a stall timeout, within a budget of half a core, or less above 256 nodes.

A request that is overdue is repeated at another peer, and its own peer gets no more until it has answered. After a repair, the
node *subscribes* to the feeds of that path at the same peer, until other peers have brought every item in time for 400 ms.
If the path then fails again within 2 s, the next subscription lasts for at least 1 s, and four times as long after each relapse, up to 30 s.

Liars that ack only each other can certify a batch before the honest nodes have it. So while over `f/2` peers lag, a batch
of theirs whose quorum needs them is *postponed* until the other peers have acked it, for at most 1.5 s.

### Congestion

A batch that is queued behind a saturated link or CPU looks withheld, and requesting it again lengthens the queue. So nodes
measure each connection's queueing delay, and extend their timeouts by it, up to 3 s. A node is *congested* for 5 s once over half of
its bytes have waited for 40 ms in four recent checks, and for 30 s if that recurs within 5 s. Such a node:

- is skipped as an exit or entry if the next node is not congested, and is the last choice for requests;
- hands each of its batches to a neighbor, and its claims on its own chain count 400 ms later, in other regions 0.6 to 2.3 s;
- serves subscriptions only to acks and to its own batches, and announces batches instead of pushing them to its neighbors;
- ends a subscription also for late second copies, and has none while over a third of its links are congested too;
- asks its neighbors to write less often: every ack interval, and up to every eighth as its queue grows. Each ack replaces the earlier
  ones of its signer in a write, and the node acks no more often itself. So a backlog lowers its cost per message.

Duplicates that a node has requested have a budget of a tenth of the new bytes. Beyond that, no request is repeated before its timeout.

A fetch times out after 2 s and six round trips, but its response still arrives. So once `f+1` peers are slow to answer, the timeouts
grow to three times what they need, up to 2 minutes. A node thus catches up over any link that is faster than the load and carries a range in that time.
A range that deliveries wait for is also requested from another peer once its own has answered nothing for 0.5 s and four round trips.

### Catching up

A node that is 1.5 s behind `f+1` peers, or more than it can buffer, cannot use the newest batches. It is then *behind*: it gets no pushes but four
acks per peer and second, and pulls the chains in causal order. Pushes resume at half that lag.
These times grow with the committee.

Each chain is divided into *ranges*, which close at `range_bytes` or `window_batches`. A node that lacks whole ranges downloads
them with one certificate each, from the nearest peers that have CPU to spare. Each 4 MiB that is requested from a peer counts as
one more round trip to it. Peers send live traffic first.

### What liars can do

- A node with connections to fewer than `q-1` peers still delivers, but refuses publishes with `NO_QUORUM` and is not current (C1).
  Probes take no detour.
- A liar that drops pushes costs a repair for each path, after which a subscription bypasses it. By forwarding only while it is bypassed, it
  causes a repair every 30 s. Second copies from subscriptions have no budget, but each feed has at most one.
- Liars that ack but report no delivery make clients wait for the slowest honest nodes, as silent nodes do.
- Liars can withhold their batches from some nodes, which delays honest messages that depend on them.
  Postponement does not help against fewer liars, or if one of them keeps acking.
- A node with liars on all its links stays about 2 s behind. The others subscribe to its chain, and are not delayed.
- Liars that supply over half of a node's bytes can fake congestion, which can end its subscriptions and delays its fetches by 3 s.
  Repeated batches count, so under a light load one liar is enough.
- A liar that is the nearest source of a batch can delay its fetch by another 5 s. While honest peers are slow, each liar can hold a
  request for the extended timeout.
- One liar in another region can fake packet loss, which starts parity.
- Parity starts after four seconds with a loss, and assumes that losses are independent.
- A liar that subscribes to all feeds costs each honest node one more copy of the stream, or of its own chain while it is congested.
