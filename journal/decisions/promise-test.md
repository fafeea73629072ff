# The promise test on separate machines

The one-machine test injected faults from the process that recorded the clients. It could not see a power cut, a partition or a
liar, and its faults did not overlap. On separate machines nothing may command the nodes, and a supervisor loses power with its node.

## Faults without a coordinator

Each supervisor computes the whole schedule from the seed. Every 100 ms it brings its node into the state that the active faults
demand. Overlap and a restart in the middle of a fault then need no code of their own. Only the clock offset and the progress of disk
losses come from its event log.

Liars and unrecovered disks must stay within f, and a recovery has no time bound:

| Option | Verdict |
|---|---|
| Space the losses in time | A slow recovery makes the run invalid exactly when it is interesting |
| Only f fixed nodes lose disks | Valid by construction, but never replaces most of the committee's disks in turn |
| Poll `status`, and skip a loss if too many nodes are not ready | A killed node looks unrecovered, so coverage depends on timing |
| A recovered node publishes a message, which a later loss `--requires` | Chosen: no timing, no skipped loss and no extra channel |

Clocks differ between machines, so the observed-order check compares times of one recorder only. A tolerance for clock error would
hide the races that it looks for, which are shorter than a round trip.

## Runs

16 one-core nodes in virginia, london, frankfurt and tokyo with the round trips of `data/regions.toml`; firms of two, in different
regions; nodes 14 and 15 lie; three two-core recorders.

| Seed | Build | Faults for | Budget | Power cuts, partitions, replacements | Messages | Recoveries: count, median, longest | Result |
|---|---|---|---|---|---|---|---|
| 1 | 91a7ff1 or shortly before | 240 s | 300 MiB | 2, 1, 1 | 30,310 | 7, 4 s, 34 s | 4 false alarms, below |
| 2 | The same | 720 s | 1,024 MiB | None | 96,377 | 18, 13 s, 55 s | No violation |
| 3 | b23b875 with the unmerged work on relays and large committees | 1,260 s | 1,536 MiB | 13, 20, 2 | 163,115 | 33, 9 s, 44 s | No violation |

In run 3, the power cuts and partitions of the first 570 s were drawn at random. Those after it were scripted, so that they overlap
each other and the replacements. The digest check exists since that run. Checking its record took 3 minutes.

Run 3 had 17 intervals of 8 to 25 s without a new message. In each, kills, pauses, disk losses or a partition left fewer than 11 honest
nodes connected. At the end no honest node's `status` counted a rejected message from another honest node.

## Findings

| Finding | How | Outcome |
|---|---|---|
| A `file://` archive had payloads with mode 0644 in directories with mode 0755 | Rereading "use the store's encryption" | Fixed in 8699582 |
| `subscribe --consumer` into a pipe committed 100 lines, of which the reader took one | Rereading "a line in a pipe counts as written" | b1965d9 commits only what has left the pipe. Lines that the reader has taken still count: with `cat` before `head`, all are committed |
| After a node and its client shared a clock 8 days ahead, the node refused every new unnamed producer, also with the clock corrected | libfaketime. The schedule's jumps of up to 40 s are too short, and move no client's clock | 50cbdb8 has the client replace the name |
| After run 3, 6 of 14 honest nodes warned of missing shards, the first for over 8 minutes | Liar 15 stopped delivering at 664 s. The six are exactly the nodes that got an empty disk after that | Open. It is the first case of [missing shards](../../docs/design/dissemination.md#missing-shards): one liar keeps every replaced disk counted as lost |

The first three were repeated on a build with those commits, with the stated outcomes.

The test counts a disk as recovered once its node certifies a message. By the manual's count, which includes missing shards, the last
five minutes of run 3 therefore exceeded f. No honest node needed those shards, so the run does not show whether they were lost.

## Wrong guesses

- The first schedule started a fault every 2.5 s whatever was active. Seven nodes then rarely had a quorum, and delivered 537
  messages in 30 s on a busy machine. Three of four quorum losses now end before the next fault.
- The recorder expected "no node is reachable" from a subscriber whose node was away. After 30 s the command instead prints the
  connection error, with the documented status 1. Faults of up to 6 s had never reached that. It now accepts status 1 after 30 s without a message.
- With at most 600 messages per command, the moving subscribers in tokyo fell 8,000 messages behind. The limit now grows with the time scale.
- With faults from the start, a 20 s run with small disks filled a disk only after its last fault. On one machine the faults now wait for that.
