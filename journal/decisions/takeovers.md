# Takeovers

Rules O4 to O7 of the [ownership design](ownership.md), without its tokens. [Recovery](../../docs/design/recovery.md#takeovers) describes them.

## Problem

Only a node itself could decide its chain. Each consequence had got a mechanism of its own:

| A sibling | Blocked | Earlier remedy |
|---|---|---|
| Announces a recovery, and stays away | The producers of its acked batches | [Copies](../bugs/recovering_sibling_blocks_producer.md) in another chain, which put an honest node's ID on a liar's message |
| Has forked its chain | The release of its firm's fingerprints | A [closing batch](../bugs/old_disk_stops_firm.md), if the operator restarted that node |
| Is dead | The same; and a failover, until its lease expired | None |
| Crashes with an unsent batch | Nothing, but the batch became a [second content](../bugs/unsent_batch_two_contents.md) | None |

One opening by a sibling settles all four. It replaced `closure.rs`, `resumption.rs`, the republisher, its query of the log and its fetch.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where is the writer? | In the incarnation's bits: a flag, 23 of round, 12 of writer, 28 of nonce. Headers, announcements and tips keep their encodings. | A 128-bit incarnation no longer fits one hash block with its tip. A signer field lets two nodes sign under one incarnation. |
| Does a voter's announcement still supersede its chain? | Yes, until the chain's first writer incarnation, which is above all voters'. Released logs and openings need no second decoder, and a node without siblings recovers in as many round trips as before. | A third kind of announcement. Liars could still use the released kind, so both cases must be safe anyway. |
| When does a recovery end? | After S4, before the opening | At the opening, as before. A lying sibling could then keep an honest voter out of every quorum. |
| How does a receipt follow its digest? | A node is the writer only while its stored tip equals its last signed one. Once that fails, sessions with undelivered batches are aborted before any receipt. | A digest per queued receipt, which says the same once per batch. |
| Which streams end? | Those with an undelivered batch | All. That was built first, and turned the final refusal of a paused node's idle stream into an unknown outcome. |
| How does the minority of a fork vote for the handover? | It drops its branch, and lists the chain as forked until it has acked a handover. | Dropping it silently, as the closing node did. That node was faulty anyway; an honest one would omit a vote from its next report. |
| What ends a lease? | The delivery of a later opening, at each peer. A request names its incarnation, so a lagging peer keeps a new grant. | Counting a handed-over sibling as having yielded. Two siblings that take each other over would both send. |
| Does a failover wait for the handover? | No. Quorum grants still work, so a node that is not current can fail over too. | Waiting, which tokens will do. It would close the crash case of `unsent_batch_two_contents`. |
| Which held fingerprints start a takeover? | A quarter of a limit | Any that outlive their batch. A node that was stopped for seconds was then taken over for a few bytes. |
| Must the window shrink, since a liar can pin its siblings' windows too? | No. The quota of superseded batches already bounds the disk. A recovery beside `f` such firms may need more than the minimum budget. | Dividing by the chains of the `f` largest firms. At 64 nodes that admitted 5,381 of the 10,000 messages of the reference burst. |

The ack side of "no message before its opening is delivered" applies only to writer incarnations, so that a backlog that an earlier
release has acked can still be covered.

## Results

The time from a signal to a named producer's node until the next receipt, through `publish --lines` with the firm's profile. Four nodes on
four cores and loopback, three alternating runs, at a load average of 83 to 107 on 32 cores.

| Signal | 5fc7d67, ms | With takeovers, ms |
|---|---|---|
| `SIGKILL` | 1,363; 1,367; 1,369 | 607; 590; 557 |
| `SIGTERM` | 1,358; 1,702 | 537; 554 |
| `SIGSTOP` | 1,355; 1,351; 1,686 | 1,357; 1,360; 1,355 |

In the third run of each `SIGTERM`, the stopping node still took the message. After `SIGSTOP`, the client's own detection outlasts most of the lease.
Nothing was measured across regions.

- **`unsent_batch_two_contents`** no longer shows if the failover follows the crash at once, in 3 of 3 runs. It still shows if the lease has
  expired by then, and the crashed node returns within the 0.5 s before the takeover. Its script now does that.
- **The simulator** passed about 5,000 seeds. Of the first 400, 82 started a takeover, 13 delivered a handover during a recovery, 40 closed a forked
  chain, 9 changed a branch, and in 24 a liar forked its sibling's chain. One seed failed the check that no node *signs* a number that has
  a receipt: a handover had ended the lease of a node that was cut off. That batch can never be certified, so the check now exempts a fenced incarnation.
- **The model** of the production replica finds no fork with a handover on two branches (59,808 states), or with two writers on one (160,365).
  Two writers on two branches did not finish in 6 minutes. The first such search was vacuous, because the rate limit refused the second
  announcement; the property that both writers get a quorum showed that.
- **The first backoff was wrong.** It also applied to a node's own chain, and reached 32 times. A model tester let one node flap, and killed its
  sibling between an announcement and its handover: the healthy node refused every publish for 32 s, and the next time for 64 s. Only one side of a
  contention has to back off. So the own chain has none, nor has a disconnected node's announcement, and the limit is 8 times.
- **A healthy sibling was taken over** for expiring a producer 20 s later, by its own clock. For producers, the holder must now be disconnected.
- **The same tester's failover times,** with round trips of 40 to 120 ms, against 5fc7d67: a kill 0.65 s against 1.7 s, a pause 1.5 against 1.1, and
  a kill with an immediate restart 2.2 in both. Cuts were equal too: 1.1 to 1.7 s for a whole host, 3.1 s for the peers alone, and over 6.3 s for a host that cannot receive.
- **Congestion must not veto a takeover.** At first it did, and a liar of any firm can feign it with false timestamps. A simulator run with
  tokens showed a node that took nothing over for 600 s. The input delay now only extends the timeout.
- **A cost:** a superseded node publishes nothing until it has delivered the handover and its dependencies. Behind a link of 300 kB/s, it refused
  for all of 15 s, where 5fc7d67 gave a receipt after 8 s.

## Open

- [Tokens](tokens.md) have since ended the repeated takeovers of siblings that lose only their own link, and the upgrade reads incarnations with bit 63.
- A liar can announce the last round, which ends a sibling's chain. An epoch above the round would lift that.
