# Independent checks of confirmation, overlapping commits and subscriptions

The question was whether [causal confirmation](../decisions/causal-confirmation.md), [early showing](../decisions/early-showing.md), [overlapping commits](../decisions/serial-syncs.md),
whole-batch subscriptions and shared connections keep the [guarantees](../../docs/usage/guarantees.md) on real processes. A model that wrote none
of that code ran the checks, with release builds, TLS and fsync on one machine. Its 32 cores had a load average of 90 to 250, so this
entry has no latencies. Scripts that are not in the project drove the runs, except where a row names the testbed or the promise test.

**No run lost a message or gave a wrong answer.** No log of a directed or testbed run had a panic or a failed order check.

## Early showing and settling (6521801 and 70f444e)

A TCP proxy delayed or blocked each direction between two nodes. Every honest node had a subscriber that resumed from its cursor. At the end, each live
stream and each replay had to contain whatever any subscriber had seen, once. Each message also had to follow what its node had shown before the
publish. These producers attached no dependencies, so only the node could ensure that.

To get a message that is shown but not confirmed, let `f+2` nodes hear everything. Let `q-f-2` others receive only the batch, and cut them off
before any ack of another voter arrives.

| Case | Nodes | Runs | Result |
|---|---|---|---|
| The message stays unconfirmed, also over a restart | 5, 7 | 4 | A replay, a consumer and `digest` have it. There is no receipt, and `certificate get` says why it fails |
| The showing node or the sender loses its disk, or both, or one is restored | 5 to 7 | 6 | The message returns, precedes the next publish and gets a certificate |
| The sender dies, and its sibling is offered other content under that number | 6, 8 | 6 | Refused. Five runs had a takeover |
| The other holders are two liars and a stopped node, the sender forks, and the showing node gets an empty or old disk | 7 | 13 | See below |
| A disk loss after a fork or an unfinished recovery, with a peer down | 7, 10 | 14 | Eight settled by themselves, two when the peer returned and four through `rivenhall settle` |
| Random cuts, restarts and 62 disk losses across three regions, five runs with a liar | 5 to 7 | 10 | No recovery needed an operator |
| `tests/promises`, seeds 8801 to 8803, two with small disks, the last on 70f444e | 7 | 3 | 22 checks pass |
| gRPC, Python and command-line clients under kills, cuts and disk faults, once with an archive, the last on 70f444e | 5, 7 | 4 | 981,935 deliveries, no violation |

**One honest holder.** In eight of the 13 runs the node recovered and named the unsettled chain. In six of those, no running honest node had the message.
`settle` with the subscriber's cursor then failed, and nothing was published until the holder returned. That also held after a second disk loss, `--restored`
and a restart of the running honest peers. In the other five runs, the recovery itself waited for the stopped node. That first looked like a bug.
In the one run that was examined, the liars reported a batch and did not serve it, and with the stopped node they are more than `f`.

**No liar is needed for an unsettled chain.** A node without a sibling dies between its announcement and its opening, with a batch that one peer
has. Its peers restart, and then another node loses its disk. Two of three such runs, which also had a second node down, needed `settle`.

### Findings

1. After `settle`, the node still counts towards the limit of P1, but `status` had no warning. The runbook tells operators to replace the next disk
   once there is none.
2. The command in the warning lacked `--profile` and `--cursor`. The refusal of a publish did not say that the wait needs a peer or an operator.
3. No test bounds how often a recovery needs an operator. The simulator settles at once whenever it has a liar, and the promise test never does.

0050fe9 [fixes](../decisions/early-showing.md#an-independent-test) the first two; it was read, but these runs were not repeated on it. The third stands.

## Overlapping commits

| Case | 5370518 to 6521801 | 70f444e |
|---|---|---|
| Testbed, 4 to 7 nodes with sync delays of 3 to 150 ms: repeated power losses of some or all nodes | 13 runs | 18 runs |
| The same after an old or empty disk | 13 runs | 8 runs |
| Five kills per run, each with damage to the end of the segment, the tail copies or `sync-mark` | 4 runs | 7 runs |

All passed. Payloads had 200 B, 2 KiB or 100 KiB, so some commits were too large for a copy. Six of the last row's runs began as a killed cluster of
5fc7d67. On 70f444e, some kills instead restored a backup that was copied file by file from the running node. A kill keeps the page cache, so
damage together with a power loss is covered only by the storage tests and the simulator.

## Subscriptions and connections (5370518 to 70f444e)

| Case | Result |
|---|---|
| Six subscribers change node and transport every 1 to 300 messages, with filters, narrow permissions, racing copies and payloads of 0 B to 1 MiB | Exactly the permitted messages, once |
| `--cursor` and `--until`, with the command line of 5fc7d67 on TCP and the new one on the Unix socket | The same messages in the same order |
| Revocation, narrowed permissions and expiry, on both transports | Streams end, and nothing more is read or published |
| 8 or 60 producers with an unmet requirement and an unread subscriber, in the client of eight other producers | No error; the slowest other publish took 0.26 s |
| 150 producers of one client over five kills or pauses, on the Unix socket | Each message once |

Two differences are no bugs. With a filter, the two command lines print different cursors for one message, because a cursor may pass hidden
messages. The old one cannot read a new certificate, as the changelog says.

## Changed tests

| Commit | Change | Verdict |
|---|---|---|
| ea485aa | The test of log order became six tests of causal order | As strict; log order is the deleted behavior |
| 2e15dc2 | Tail copies are excluded from the metadata, sync-count and growth tests | As strict: `overlapping_syncs.rs` covers them, and the path without a copy keeps its test |
| c021abc | The test of two syncs of one segment is replaced | It covered deleted behavior. **Weaker:** the simulator now takes the synced index from the writer that it checks |
| 3c37daa | New polling and certificate budgets | As strict, for the new behavior |
| 3c37daa | The flood test's slow node has 1.5 instead of 1.6 times the receiving cost | The workload changed to keep a precondition. It is harder, and the limits are the same |
| c3954ef | Fixed intervals in one test; the harness answers late number checks | Stricter: no byte may be read, instead of 511 |
| 5a8f9f0 | Acks are compact in one more case; mutants follow the code | As strict |
| 3ee8c05 | Three retry tests no longer expect a failover at the first `OVERLOADED` or to an unready sibling | `overload.rs` covers the new rules |
| e0907a5 | Obstruction tests override the liar's chain, and one recovery stays in `Settling` | **Weaker, as the promise is:** a liar or a stopped peer can now block a recovered node's publishes. Other chains must still settle |
| e0907a5 | The simulator checks S4 against confirmed batches, and limits disk losses beside unsettled nodes | New checks of S7 and P4 cover shown batches. The limit is that of P1 |
| e0907a5 | The starvation tests allow 66 instead of 80 ms for confirmation | Stricter |
| f10bf22 | The pacing test allows 2% more acks, instead of requiring 5% fewer | The saving came from the deleted extension. The limit on the tail is the same |

## Not checked

More than 10 nodes, real links and disks, an abandoned holder beside an unsettled chain, and the promise test with `--lying-firm`.
