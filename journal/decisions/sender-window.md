# The window of a busy sender

## Problem

On [64 machines](../measurements/reference-runs.md), node 0 sends 21% of the load. Beside 21 liars the p99 was 30 s, and after a burst 14 s. Three limits were equal for all chains:

| Limit on a sender's undelivered bytes | At 64 nodes and 6 GiB | At 256 | At 1,000 |
|---|---|---|---|
| The window (B2), of which one client gets 7/8 | 24.3 MiB | 13 MiB | 7 MiB |
| Its share of the disk, `capacity/4n` | 23 MiB | 5.8 MiB | 1.2 MiB |
| One publish stream's quota | 32 MiB | | |

**Why the simulator missed it.** Its nodes had disks of 1 TiB, its busiest node sent 6% by default, and beside liars all its machines were fast. Deliveries then take 0.5 s,
and the limit binds from 1 s on. Its liars had also been run without a slow machine.

**Why receipts took 1.9 and 3.5 s.** Beside `f` liars that ack nothing, every quorum needs the slowest honest machine. If that carries less than the load, its lag grows until
the windows limit the senders to its rate. Equal windows take the whole deficit from the busiest sender. So the window was the feedback that ended the growth of the lag, not its cause.
A larger one spreads a lasting deficit over all senders, and removes the backlog if the lag is only standing.

## Options

A node that recovers must store whatever any honest peer has acked (S4, S5). `f` liars can each leave a window at another peer, so `f` windows must fit on every disk.

| Option | Result |
|---|---|
| A window that a chain earns by its deliveries | Rejected by reasoning. Liars earn and pin it one after the other, and nodes disagree on it, so a recovery may be unable to cover a tip. |
| A window from the capacities that peers announce | Rejected by reasoning. With the smallest, one liar restores the old window. With that of a quorum, liars give two nodes different windows, and a small node cannot recover. |
| Counting the window from what `f+1` nodes have acked | Rejected by reasoning. Liars supply `f` of those, so it bounds nothing. |
| **A minimum budget that the committee agrees on** | Built, as `limits.min_disk_budget_bytes`. All nodes compute the same window, and a node with less does not start. |

- Runs and requirements stay in memory, so they still count against `window_bytes`. What liars can pin in memory is unchanged.
- No recovery depends on a peer's share of the disk, so there a local estimate suffices: a chain's part of the last deliveries, which fill up to an eighth of the capacity. A
  recovering node has that much more quota. A review found that liars could earn and pin such shares in turn, 17/32 of the capacity at 16 nodes. They now end at 12/32 for all chains together.
  Liars that fill that much leave a busy sender its equal share.
- A released committee keeps its digest and its window until it changes the limit. The testbed uses the smallest budget of a scenario: 137 MiB at 64 nodes, 34 at 256, 7 at 1,000.

## Measurements

`scale_collapse --nodes 64 --skew 1.0 --withholding-count 21`, one seed, 50,000/s. The liars start in second 2. Cells are the p99 in ms at the median node, by the second of publication.
The old build had no limit on its share, which flatters it.

| Case | Window | 3 | 5 | 7 | 9 |
|---|---|---|---|---|---|
| Node 0 sends 21% | Old, new | | | | 475, 479 |
| The same, and one honest node has 0.45 of the 1.2 cores that it would use | Old | 3,287 | 4,913 | 3,927 | 2,789 |
| | New | 2,689 | 2,857 | 3,342 | 1,866 |
| Node 0 sends 65% for 8 s | Old | 2,070 | 2,933 | Incomplete after 4 s | |
| | New | 1,667 | 1,536 | 989 | |

With twice the load for 4 s on unequal machines that cannot carry it, the median node's worst second fell from 5,065 to 4,084 ms, and the last node's did not change.

**Wrong guess.** Intervals of 300 ms seemed an easy way to get slow receipts. Both builds then stopped at 13,000/s, which was the simulated publisher's queue per interval.

## The large window is harmful under a common overload

A drain test failed one change later, and the cause was this one. With 16 nodes that all lack the CPU for a burst of 3 s, the larger window only moved the backlog from the publishers into
the slow nodes, which then dropped and pulled batches again. A sender now uses only `window_bytes` while more than `f` nodes report a lag (C2). Liars need one honest lagging node to cause that.

| Worst second's p99 in s, seeds 1 to 4 | Last node | Median node |
|---|---|---|
| The old window | 8.4; 7.1; 8.0; 9.1 | 6.7; 5.9; 7.1; 8.1 |
| The large window | 10.4; 8.9; 7.9; 9.8 | 8.1; 6.1; 7.2; 8.0 |
| Only while at most `f` nodes lag | 8.6; 7.3; 7.9; 9.3 | 7.0; 5.7; 6.9; 7.3 |

The last two rows also have B12. So the window does not help a burst that most machines cannot carry.

## The quota of a stream

A message counted in full until its receipt, although its payload leaves the queue with its batch. It now keeps an eighth, so one stream can fill the largest window. A test has 48 MiB in flight on one stream.
Its effect on latency was not measured.

## The burst on 64 machines is limited by C2, not by the window

With the large window and B12, 10 s at 100,000/s still gave a p99 of 12.8 s at every subscriber, and 9.4 s in the 5 to 20 s after it, while the receipt's p50 was back at 382 ms. One run.

- During the burst, 18 to 37 nodes lagged by 100 ms or more in every second but the first two. The total limit takes the whole deficit from the heaviest firms, so node 0 got a backlog of about 12 s.
- Its drain then exceeds its usual share, so it counts as a flood, which is limited while any node lags. Node 35 had lost 2.6 cores, and lagged by 5 to 7 s until 10 s after the burst.
- All 64 nodes logged the throttle's warning, node 0 from 5 s into the burst until 21 s after it. The 20 `OVERLOADED` refusals fit its rule for a backlog of 3 s.
- By the rule's constants, that firm may then send 1.76 times its usual load. The slowest messages drained at 1.5 times until node 35 was current, and then at 2.5 times.

That the slowest messages are those of node 0 is inferred from the rates; the report has no latency by sender. So the earlier arithmetic about the window explained at most a part of the 14 s.

Not built then: ignoring a node's lag above 3 s in the flood limit, as for a subscriber; and not counting a firm as flooding while it drains what the total limit has held back.

## Draining the backlog of a burst

The same run by sender confirmed that only node 0 was late. It was offered 21,000/s, and got 12,000/s for 4 s and 0 to 9,000/s for the next 9 s, while the other senders kept up at a latency of 1.2 to 2.3 s. That fits the base window at first,
and then refusals. Afterwards it drained at 16,000 to 17,000/s for 9 s, and at 19,000 to 24,000/s later.

| Option | Result |
|---|---|
| No flood limit | Rejected by [its measurements](overload.md): a flood then leaves the slowest machines 10 s behind. |
| Ignoring a lag above 3 s | Rejected by reasoning. A flood that has pushed a node that far would be free. |
| **A firm may drain what an overload has held back** | Built. That is what it would have sent had it grown like the others, counted only above the guaranteed rate, and it decays within a minute. |
| **In a common overload, a window in proportion to the usual share** | Built, from 4 times the mean rate on. Node 0 keeps about 3.5 base windows at 64 nodes, and one at 16, where a larger one did harm. |
| Dividing the total limit by the usual shares | Dropped. It did nothing at 64 nodes, and ended one drain at 16 nodes about 2 s earlier. But a firm that grows slowly could then slow the light ones. |

`scale_collapse --nodes 64 --skew 1.0 --hot-share 0.11 --cores 2.1 --burst-factor 2 --fault-seconds 6`, one seed each. Cells are the median node's p99 in ms: of the run, and of the seventh second after the burst.

| Machines | Before | With the drain | With both |
|---|---|---|---|
| `--spread 0.35 --fault-start 2 --seconds 16` | 3,910; 1,100 | 3,493; 706 | 3,189; 543 |
| `--spread 0.45 --fault-start 1.5 --seconds 18 --seed 2` | 5,416; 3,020 | 5,031; 2,448 | 3,816; 1,257 |

The first row's last cell had the whole window; in the second row that gave the same figures as the built rule. `overload_latency --slow-cores 1.8 --warmup-seconds 4 --seconds 8` went from 3,900 to 2,914 ms with the drain, and with 1.3 cores from 5,943 to 5,823.

**The goal of 5 s is probably still missed.** The machines of set 6 carried 76,000 to 90,000/s, so 10 s at 100,000/s leave about 200,000 messages, which need 5 to 8 s beside the usual load.
