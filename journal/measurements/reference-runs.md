# The reference load on 64 machines

Each set of machines answers questions that were written down before it started. Sets differ more than most changes gain, so compare
only within one.

## Set 3: early showing, with the relays

Questions that one machine cannot answer, because it carries neither 64 disks nor 6.4 GB/s:

1. Where does the time go at cafb5a1, beside 5fc7d67 and the limit? It has causal confirmation, early showing, overlapping commits and
   whole-batch subscriptions, and still the relays. This separates their gain from that of the new dissemination.
2. Do tail copies cost latency when each node has its own disk?
3. Does `reference-publishers.toml` still collapse?

One run each, in the order null, cafb5a1, 5fc7d67, publishers, null, for 57 core-hours. The steady phase was shortened to 50 s. No run
had a violation. Cells are the p99 in ms at half, 90% and the last of the subscribers.

| 50,000/s | First 70 s | Steady | Receipt p50 | Node cores | Highest steal |
|---|---|---|---|---|---|
| Limit, the lower of two null runs | | 290; 321; 501 | | | |
| 5fc7d67 | 975; 1,214; 3,465 | 580; 705; 1,033 | 460 | 0.69 | 2.1; 1.7 |
| cafb5a1 | 644; 971; **11,280** | 597; 687; **8,547** | 387 | 0.75 | 2.2; 2.0 |
| cafb5a1, 5,000 publishers | 1,669; 1,870; 6,382 | 650; 686; 885 | 428 | 0.92 | 1.6; 1.6 |
| The same at 200/s | | 350; 380; 393 | 329 | 0.28 | 2.1 |

**The shorter rule does not show in the p99 under load.** I had expected 160 ms. Starved machines set it:

| Steady, cafb5a1: p50 / p99 of 525 batches | Half | 90% | Last |
|---|---|---|---|
| Stored | 112 / 352 | 177 / 452 | 5,177 / 8,081 |
| Acked | 124 / 366 | 192 / 464 | 5,329 / 8,276 |
| Delivered | 251 / 470 | 298 / 524 | 5,313 / 8,218 |
| Confirmed | 331 / 555 | 363 / 584 | 5,313 / 8,226 |

- **The last subscriber** was on one machine that lost 2.2 of its 4 cores. It delivered 42,700/s in the first pass and 56,900/s later. Its
  threads waited for a core for 1.7 cores' worth, and computed on 0.9. Which machine is starved, and for how long, differs between runs,
  so one pair does not show that 5fc7d67 is better there.
- **The median subscriber** waits for starved senders. In the slowest sampled batch of each of the five slowest senders, the
  sender's own commit took 378, 23, 266, 183 and 283 ms. A batch leaves only after that commit.
- **The first pass** costs the median node 0.18 cores of maintenance against 0.02 later, and the slowest one 0.28 cores in the log against 0.15.
- The kernel and the tunnel take 0.85 cores, which is more than the node.
- Tail copies were not switched off, so question 2 is open. The median machine waited for its disk on 0.11 cores, as in set 2.
- **The publishers no longer collapse:** 1,826 failovers against 63,000, and the run drained. But after 5 s at 100,000/s the p99 was
  14 s at every subscriber while the receipt's p50 stayed below 1 s, and two nodes exceeded 1 GiB.

**The null broadcast flattered the system.** Its first 0.7 s, in TCP's slow start, were over 1% of a run, which gave a limit of 439; 588; 628.
It now warms up for 2 s. The limit above omits those 2 s of the same records.

## Set 4: the new dissemination

1. Do pushes and pulls isolate a starved machine, and does it keep up, now that its subscriber also reads from memory (B11)?
2. What do a Unix socket for the clients and one worker thread gain on machines whose wake-ups are slow?
3. Do the simulator's results hold for a jump from idle, a burst, 21 liars and packet loss?

Commit 84063bd, one run each, for 86 core-hours. This set was harsher: a quarter of the machines lost over one core, among them that of
node 0, which sends 21% of the load. My time limit stopped four runs before their slowest subscribers had drained (*), so their last figure
is a lower bound, and their checks are incomplete. A stopped subscriber was their only violation. One of two null runs did not connect in time.

| 50,000/s | First 70 s | Steady | Receipt p50 | Node cores | Across regions |
|---|---|---|---|---|---|
| Limit, one null run | | 312; 571; 6,165 | | | |
| 5fc7d67 * | 2,183; 4,467; 25,840 | 1,279; 3,989; 35,480 | 547 | 0.89 | 11.1 |
| 84063bd | 15,370; 15,700; 20,700 | 2,562; 2,666; 18,090 | 510 | 0.93 | 14.3 |
| The same, without the messages of node 0 | 2,928; 3,136; 13,570 | 725; 848; 18,050 | | | |
| Clients on a Unix socket * | 9,873; 9,957; 19,370 | 1,824; 2,054; 20,880 | | 0.88 | 13.1 |
| Also one worker thread * | 25,300; 26,390; 48,720 | 4,397; 5,342; 34,150 | 818 | 0.96 | 24.4 |
| Unix socket and `direct_io` * | 2,060; 4,315; 40,030 | 4,899; 7,892; 51,260 | 519 | 0.97 | 14.1 |

The first second after a jump from 100/s had 1,084; 1,311; 3,595. After 10 s at 100,000/s, every subscriber's p99 was still 21 s, 5 to 20 s later.
The runs with liars and loss were dropped, because the run without faults had already failed.

- **A starved hot sender delays everyone.** Node 0 accepted less than its load for 40 s while its sibling had spare cores. Its window
  of 21 usable MiB holds one second of its load until it has itself delivered those batches, and it lagged by 0.1 to 2 s.
- **Jitter started subscriptions, which the simulator had not shown.** With one worker, the mean node received 26 MB/s of duplicates, and a third
  of the nodes counted as congested. The median node's workers took 0.63 cores, against 0.50 with the relays on set 3.
- **One worker and `direct_io` are worse.** With `direct_io`, a lagging subscriber reads from the disk, and fell 27 s behind its own node. Steal did
  not fall, so my guess that it comes from the page cache's first touches of memory was wrong. The Unix socket saves 0.04 cores in the node and 0.03 in the clients.
- **Two machines without steal fell 22 and 40 s behind.** I blamed the dissemination, but their commits took up to 13 s: one disk gave about 25 MB/s.
- I also misread `cross_region_bytes` as sent bytes, and concluded that a starved node was not relieved. It counts received ones.
- The machine of the slowest subscriber was saturated in every run: 1.7 busy cores, 1.9 to 2.1 stolen and 0.3 idle. Its node took 1.0, its
  clients 0.2 to 0.3 and the kernel 0.3 to 0.4.

## Set 5: after the fixes for jitter

1. Do the duplicates and the backlog of a starved hot sender disappear, and the slow commits of the first pass?
2. What do `send_before_sync` (B12) and `second_path` gain? Both are off until this is known.
3. Liars and packet loss, if the run without faults is good.

Commit 0db5919 with the clients on a Unix socket, one run each, for 83 core-hours. No run had a violation. My time limit stopped the first run
after every message had completed, but before its final records (*).

| 50,000/s | First 70 s | Steady | Receipt p50 | Node cores | Across regions |
|---|---|---|---|---|---|
| Limit, one null run | | 320; 520; 3,723 | | | |
| 5fc7d67, clients on TCP | 1,128; 1,652; 11,160 | 1,065; 1,195; 5,415 | 489 | 0.86 | 9.2 |
| Defaults * | 2,178; 2,275; **26,340** | 554; 639; **36,260** | 414 | 0.87 | 9.0 |
| `send_before_sync` | 757; 1,148; 12,590 | 617; 957; 12,040 | 414 | 0.90 | 9.1 |
| `second_path` | 3,452; 3,519; 11,470 | 3,641; 3,684; 20,030 | 439 | 0.91 | 13.9 |

**The last subscriber was worse than at 5fc7d67 in all three runs.** Its machine lost 2.4, 1.7 and no cores in the steady phase, against 0.8 at
5fc7d67. The one without steal used only 0.6 cores, like the stalled disks of set 4. So the runs cannot rank the builds there, and show no gain.

| Steady, defaults: p50 / p99 of 513 batches | Half | 90% | Last |
|---|---|---|---|
| Stored | 119 / 260 | 180 / 447 | 32,432 / 37,031 |
| Acked | 131 / 274 | 195 / 471 | 32,727 / 37,888 |
| Delivered | 262 / 412 | 305 / 465 | 32,605 / 37,236 |
| Confirmed | 348 / 497 | 382 / 540 | 32,606 / 37,236 |

| Cores, of 4 | Median machine | That of the last subscriber |
|---|---|---|
| Node: workers; gRPC; log; maintenance | 0.62; 0.11; 0.10; 0.03 | 0.48; 0.09; 0.16; 0.11 |
| Clients | 0.17 | 0.21 |
| Interrupts; kernel threads and the tunnel | 0.18; 0.66 | 0.09; 0.09 |
| Idle while waiting for the disk; otherwise | 0.12; 1.51 | 0.09; 0.27 |
| Steal | 0.24 | 2.40 |
| Node threads that wait for a core | 0.39 | 1.45 |

- The duplicates from other regions fell from 13.8 to 0.4 MB/s per node.
- With `send_before_sync`, the p99 until half of the nodes had stored a batch fell from 737 to 215 ms in the first pass, and from 260 to 166 ms later.
- The slowest machine delivered 35,300 to 38,700/s. In a profile of it, no function of the node has over 3% of the samples.

| Faults, on an empty disk | p99 | Receipt p50 | Across regions |
|---|---|---|---|
| 100/s, before the jump | 665; 698; 739 | 359 | |
| The first second of 50,000/s | 1,689; 1,964; 3,143 | 715 | |
| 100,000/s for 10 s | 14,280; 14,320; 26,580 | 1,870 | 13.5 |
| 5 to 20 s after that | 10,590; 10,630; 21,440 | 476 | |
| 0.1% loss, also within regions | 2,217; 2,269; 3,640 | 433 | 15.3 |
| 0.1%, and then 1% for 12 of 20 s | 1,356; 1,480; 4,115 | 473 | |
| 21 liars that ack nothing and drop pushes | 30,110; 30,250; 30,300 | 3,551 | 12.3 |

All three runs drained. The one with liars took 61 s for 40 s of load, and 5fc7d67 was not run beside it.

### What stood in the way after set 5

1. **The cost per message on a starved machine.** It needs about a third less, and the node costs what it did at 5fc7d67 ([node-cost](../decisions/node-cost.md)).
2. **The window of one sender.** 21 MiB per receipt time is 12 MB/s at 1.9 s and 6 MB/s at 3.5 s, and node 0 is offered 43 and 21 MB/s in the burst and
   beside the liars. Its own lag stayed below 0.5 s in both. The arithmetic fits, but I ran no larger window. All chains have equal windows, although the load is skewed.
3. **The sender's own commit,** until `send_before_sync` has had an independent check and is the default.
4. **Publishers stay on a starved node** while their sibling is idle, as long as receipts keep arriving.
5. **Disks that stall for over 2.5 s,** which is what B11's 256 MiB cover at this load.

A comparison of the last subscriber needs many more runs than one pair, or the same starvation in each.

## Set 6: the sender's window, and sending before the sync

1. With the larger window, B12 and the cheaper backlog, is the last subscriber better than at 5fc7d67 on the same machines?
2. Does `poll_idle_cores` lower the steal of the most starved machines? No other machine has such a hypervisor.
3. Do the burst and the 21 liars now stay within the window?
4. How long does a change of the committee pause the publishers?

The build was 40cba79 with two changes that were merged later: B12 as the default, and the first part of the changes to subscriptions beside liars.
Producers did not yet leave a lagging node. The runs are in their order, and took 101 core-hours. All drained, and none had a violation. My time limit stopped
the first null run, so the limit comes from one at the end.

| 50,000/s | First 70 s | Next 40 s | Receipt p50 | Node cores | Highest steal |
|---|---|---|---|---|---|
| Defaults | 652; 734; 1,522 | 577; 611; 1,488 | 377 | 0.76 | 1.6; 2.1 |
| `poll_idle_cores` | 675; 741; 3,646 | 463; 520; 1,270 | 379 | 0.80 | 1.1; 1.4 |
| 5fc7d67, clients on TCP | 2,444; 2,551; 11,070 | 5,401; 5,426; 12,150 | 476 | 0.70 | 2.0; 1.8 |
| `poll_idle_cores` | 854; 986; 2,620 | 456; 491; 654 | 374 | 0.78 | 1.0; 1.0 |
| Defaults | 445; 496; 585 | 608; 622; 659 | 365 | 0.74 | 0.9; 1.3 |
| Limit, one null run | | 293; 314; 1,129 | | | |

- **Both runs with the defaults were within twice the limit at the last subscriber, and below a seventh of 5fc7d67.** That is two runs against one, on a milder
  set than the last two. In the run of 5fc7d67, the machine of node 2, a busy sender, lost 1.8 cores throughout. It lost 1.2 to 1.4 in the first run and 0.3 in the last.
- **Polling is undecided.** It was better in the steady phase and worse in the first pass, in both pairs, and the last run had little steal without it.
- **Part of the median subscriber's p99 lies before the batch.** In the last run it was 608 ms, but the median node had confirmed 99% of the sampled batches 352 ms after their creation.
- The first run and the two with polling had 1, 1 and 7 failovers without a fault, and one had a refusal `RECOVERING`. In the first two they were in the first 2 s.

| Last run, steady: p50 / p99 of 423 batches | Half | 90% | Last |
|---|---|---|---|
| Stored | 94 / 127 | 156 / 257 | 179 / 342 |
| Acked | 108 / 141 | 167 / 288 | 196 / 383 |
| Delivered | 230 / 278 | 275 / 328 | 293 / 391 |
| Confirmed | 305 / 352 | 331 / 389 | 355 / 464 |

| Cores, of 4, in the first run, steady | Median machine | That of the last subscriber |
|---|---|---|
| Node: workers; gRPC; log; maintenance | 0.53; 0.10; 0.09; 0.02 | 0.59; 0.21; 0.10; 0.03 |
| Clients | 0.15 | 0.31 |
| Interrupts; kernel threads and the tunnel | 0.20; 0.64 | 0.20; 0.47 |
| Idle while waiting for the disk; otherwise | 0.11; 1.70 | 0.08; 0.57 |
| Steal | 0.19 | 1.38 |
| Node threads that wait for a core | 0.30 | 1.31 |

| Faults, on an empty disk | p99 | Receipt p50 | Highest steal |
|---|---|---|---|
| 100/s, before the jump | 620; 645; 657 | 341 | 2.3 |
| The first second of 50,000/s | 645; 703; 1,125 | 445 | 2.2 |
| 100,000/s for 10 s | 12,820; 12,840; 15,840 | 1,446 | 2.6 |
| 5 to 20 s after that | 9,387; 9,417; 9,582 | 382 | 1.8 |
| 21 liars, from 10 to 40 s | 5,871; 6,000; 7,321 | 1,403 | 2.3 |
| The 5 s around a change of limits | 600; 676; 2,593 | 396 | 2.6 |
| The 5 s around a retirement of keys | 537; 567; 744 | 379 | 2.1 |

The receipts' p99 was 660 and 597 ms around the two changes, against 506 to 773 ms in that run's other phases. The burst had 20 refusals `OVERLOADED`, and the run with liars 17.
The burst's load was complete 1.6 s after its end, which was 20 s after the burst. No node exceeded 753 MiB.

### What stood in the way after set 6

1. **Messages that wait before their batch.** They add up to 250 ms to everyone's p99. They also fit the burst's 9 s after the receipts' median has recovered.
   (That was wrong: they waited for [a stalled exit](../decisions/stalled-exits.md), and after the burst for [the flood limit](../decisions/sender-window.md).)
2. **A starved machine.** The node's [cost](../decisions/catch-up-cost.md) has hardly fallen, so a machine that loses 2.4 cores for long would still fall behind, as in set 5.
   Beside 21 liars every quorum needs it.
3. **Disks that stall for over 2.5 s,** which is what B11's 256 MiB cover at this load.

## Set 7: the release candidate

1. In three alternating rounds with the null broadcast and 5fc7d67, is the last subscriber within twice the limit and half of 5fc7d67?
2. Does the second push of an overdue batch remove the tail at the median subscriber?
3. Where does each fault case stand: the burst, loss, liars, a node or a region away, and 5,000 producers?

Commit 9b12e291, with clients on TLS, for 221 core-hours. Every run drained, and none had a violation. Cells are the p99 in ms at half, 90% and the last of the subscribers.

### The reference load

The runs are in their order, each pair after a null run. The steady phase was shortened to 40 s.

| 50,000/s | First 70 s | Next 40 s | Receipt p50 | Node cores | Steal of node 0 |
|---|---|---|---|---|---|
| 9b12e291 | 1,589; 1,624; 1,785 | 598; 622; 1,786 | 384 | 0.92 | 1.3; 1.7 |
| 5fc7d67 | 1,072; 1,096; 3,847 | 706; 733; 1,457 | 479 | 0.85 | 0.9; 1.4 |
| 9b12e291 | 641; 668; 6,064 | 570; 601; 723 | 383 | 0.92 | 0.7; 0.8 |
| 5fc7d67 | 861; 890; 2,228 | 579; 650; 1,870 | 468 | 0.85 | 0.9; 0.6 |
| 9b12e291 | 1,141; 1,174; 1,436 | 604; 642; 736 | 374 | 0.91 | 1.3; 1.3 |
| 5fc7d67 | 3,282; 3,304; 4,019 | 682; 715; 823 | 472 | 0.82 | 1.4; 1.5 |
| Limit, the median of three null runs | | 287; 298; 423 | | | |
| de926719, 18 minutes later | 426; 493; 1,076 | 390; 433; 1,555 | 368 | 0.91 | 0.2; 0.1 |

- **In the steady phase, the last subscriber was at 4.2, 1.7 and 1.7 times the limit.** Its median of 736 ms is 0.51 times that of 5fc7d67, and the pairs have 1.23, 0.39 and 0.89.
- **With the first pass, the goal is missed in every run:** 4.2, 14 and 3.4 times the limit. The median is 0.46 times that of 5fc7d67, and the worst run is worse than its worst.
- **This set treated 5fc7d67 far better than set 6,** where its last subscriber had 12 s. No machine lost over 1.7 cores in a phase of these six runs.
- **The node takes 8 to 11% more CPU than 5fc7d67.** Set 6 had 0.75 cores with the clients on a Unix socket.

| Third run, steady: p50 / p99 of 416 batches | Half | 90% | Last |
|---|---|---|---|
| Stored | 99 / 139 | 158 / 207 | 197 / 414 |
| Acked | 109 / 148 | 169 / 223 | 215 / 432 |
| Delivered | 236 / 282 | 279 / 334 | 319 / 532 |
| Confirmed | 309 / 357 | 338 / 400 | 393 / 606 |

| Cores, of 4, in that phase | Median machine | That of the last subscriber |
|---|---|---|
| Node: workers; gRPC; log; maintenance | 0.61; 0.15; 0.10; 0.03 | 0.57; 0.28; 0.11; 0.04 |
| Clients | 0.20 | 0.32 |
| Interrupts; kernel threads and the tunnel | 0.22; 0.72 | 0.16; 0.46 |
| Idle while waiting for the disk; otherwise | 0.10; 1.63 | 0.08; 0.69 |
| Steal | 0.06 | 1.26 |
| Node threads that wait for a core | 0.29 | 1.42 |

| Steady, to the median subscriber: p50 / p99 | Part of the slowest 1% | In all | Before the batch | After it |
|---|---|---|---|---|
| Node 0, first run | 97% | 459 / 678 | 82 / 184 | 371 / 554 |
| Node 0, second run | 98% | 377 / 658 | 23 / 77 | 353 / 631 |
| Node 0, third run | 74% | 375 / 743 | 36 / 208 | 331 / 710 |
| Node 3, third run | 0% | 327 / 353 | 16 / 32 | 311 / 331 |

**The busiest sender's machine sets the median subscriber's p99.** Its steal fell to 0.1 to 0.4 cores about 25 minutes after the first run. The phases without a fault then had 389; 425, 395; 427, 417; 465
and 432; 465 ms at half and 90%, and de926719 had 390; 433 and 398; 449. So **the [second push](../decisions/stalled-exits.md) shows no gain on machines,** although it has one in the simulator. No run without it had a starved node 0.

### Faults

One run each, on an empty disk. Loss was set on all packets that a machine sends.

| Case | p99 | Receipt p50 | Goal at 90% |
|---|---|---|---|
| No loss | 389; 425; 708 | 370 | 450 |
| 0.1% loss | 426; 474; 602 | 394 | 500: met |
| 1% loss | 434; 478; 554 | 375 | 700: met |
| Before one node is killed | 432; 465; that node | 379 | |
| It is away for 20 s | 477; 515; that node | 386 | Within 10%: 11% |
| It catches up, in 12 s | 421; 466; that node | 366 | Within 10%: met |
| 21 silent nodes | 869; 896; 974 | 583 | 750 |
| The same with 0.1% loss | 6,149; 6,183; 6,217 | 993 | 1,000 |
| 21 liars | 10,620; 10,650; 10,700 | 1,409 | 750 |
| The same with 0.1% loss, later in that run | 3,509; 3,555; 3,662 | 853 | 1,000 |
| 21 liars at de926719, without loss, in those two phases | 11,750; 11,900; 15,670 and 18,640; 18,710; 19,310 | 1,565; 2,775 | |
| 13 liars, 0.1% loss, london down for 15 s | 3,700 at half; london's 8 subscribers are the last 12% | 740 | 1,500 |
| London catches up, in 19 s | 2,670 at half | 717 | Within 30 s: met |
| The 5 s around a change of limits; a retirement | 557; 604; 1,330 and 567; 613; 4,594 | 387; 391 | A pause under 1 s: the receipts' p99 was 607 and 664 |

| `reference-burst` | 9b12e291, node 0 starved | 9b12e291 | de926719 |
|---|---|---|---|
| The first second of 50,000/s | 1,179; 1,224; 1,334 | 481; 509; 520 | 504; 522; 607 |
| 100,000/s for 10 s | 19,620; 19,650; 19,730 | 12,700; 12,870; 14,100 | 10,180; 10,270; 10,950 |
| 5 to 20 s after that | 13,780; 13,800; 13,810 | 7,166; 7,191; 7,530 | 4,901; 4,924; 4,935 |
| Completed a second: in the burst; in the next 5 s | 44,800; 79,200 | 55,000; 74,900 | 62,100; 85,300 |
| Times the payload across regions; highest memory, MiB | 13.2; 1,004 | 16.7; 981 | 12.7; 710 |

**The change that lets the busiest firm drain its backlog (3b913690) did not help, and may have hurt.** The simulator had shown a gain of 18 to 30%. It stays, because one run of de926719 with less steal does not decide that, and the runs with liars
point the other way. Compare the two first. Nearly all of the slowest 1% were messages of node 0 that waited before their batch. The committee never completed over 86,000 a second for 5 s, so a backlog of 500,000 needs 14 s.

| `reference-publishers`, 0.02% loss | p99 | Receipt p50 |
|---|---|---|
| First 70 s | 2,793; 2,836; 12,890 | 415 |
| Next 30 s | 956; 998; 13,570 | 407 |
| 100,000/s for 5 s; 20 to 35 s later | 4,680; 5,031; 16,210 and 827; 870; 10,410 | 1,924; 421 |
| The same from idle | 3,861; 4,142; 9,240 and 1,209; 1,252; 2,068 | 1,654; 417 |

It drained after each spike, but its 998 ms are 1.6 times the 622 of the reference load, where the goal is 1.25. The median node took 1.28 cores instead of 0.92, and 15 times the payload crossed regions. Parity for the loss is the likely cause of both:
0.1% loss raised a node from 0.89 to 1.16 cores. The last subscriber's machine lost 2 cores for 96 s. Two nodes exceeded 1 GiB, by up to a fifth, as did one beside the silent nodes.

## What stands in the way

1. **The cost per message.** A machine needs 2.1 of its 4 cores at 50,000/s, and 3.0 in a burst. One that loses 1.3 delays its own publishers, one that loses 2 falls behind, and beside 21 faulty nodes every quorum needs it.
   The node's share is 0.9 cores, with a [flat profile](../decisions/node-cost.md#what-stands-in-the-way).
2. **One sender with a fifth of the load.** Starved, it adds 200 ms to everyone's p99. When receipts are slow, its window makes its messages wait for seconds.
3. **Waits that save CPU time.** A healthy sender's p99 is 353 to 380 ms, and the receipts' median 370, against goals of 360 and 320. Shorter intervals [gain 41 ms for 26% more CPU](../decisions/node-cost.md#the-latency-of-32-nodes), which the first item forbids.
4. **Slow disks, probably.** The last subscribers with 1.8 and 6.1 s had no steal, and their machines waited for the disk over twice as long as the median one. B11's 256 MiB cover 2.5 s.

Not run: packets of 1,500 bytes.
