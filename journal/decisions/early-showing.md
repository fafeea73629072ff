# Showing a batch at `f+2` reports

## Problem

Even [in causal order](causal-confirmation.md), `q` reports have a propagation floor of 368 ms, against 259 ms for `q` votes. The last of
those reports come from the regions that deliver last.

## Options

Completion p99 in ms at the reference load, from propagation alone. A fault is the median of 101 random placements, or the worst region.

| Rule | No fault | 1, 5, 10, 21 silent | Region down | Result |
|---|---|---|---|---|
| `q` reports | 368 | 368, 368, 382, 492 | 382 | The rule for receipts |
| **`f+2` reports** | 275 | 275, 330, 338, 374 | 338 | Central regions report while remote ones still collect votes. |
| `f+1` reports | 275 | | | No room for a lost disk beside `f` liars |
| 48 votes, or `q` reports | 259 | 312, 312, 328, 492 | 312 | Unsafe |
| 54 votes, or `q` reports | 312 | 312, 328, 328, 492 | 328 | Unsafe |
| Reports from one region | 260 | | | Seven liars and one disk defeat it. |

**No fast quorum of votes works.** Let a lying sender sign X and Y, and let node R show X and lose its disk. If one honest node has voted for
Y and the liars stop, the others cannot exclude that Y has `q` votes. So P1 needs all `n` votes for X. P4 needs `n-1` votes or `q-1` reports:
with evenly split replies, R cannot tell which batch it has shown, and only one can precede its next message. Letting voters switch to a
majority forks the chain: 22 honest nodes and 21 liars certify Y, while X shows 42 votes. These bounds are argued. The model confirms
them for 6 and 7 votes among seven nodes.

## Decision

[B10 and S7](../../docs/design/rules.md). Any rule with so few reports has the two costs that [Guarantees](../../docs/usage/guarantees.md) states under P1 and P4.

| Question | Choice | Reason |
|---|---|---|
| Receipts | `q` reports | A check of `q` nodes (D6) could miss every holder. |
| The queue | That of B9, with a second front per chain | Prerequisites are computed once per batch. |
| The record | A second cursor | Readers need only the union of two causally closed sets. |
| A certificate of a shown message | The node waits up to 900 ms | A program that reads a message and then asks for its certificate keeps working. |
| The earlier ack (case 4) | Only in memory | A stored one would be wrong in a backup from the middle of a recovery. An interrupted recovery falls back to case 3. |
| The operator | Supplies cursors, and the chain stays unsettled | Cursors prove what the node has shown, but not what it has reported. |
| Four nodes | Neither rule | `f+2` is a quorum. |

## With takeovers

The rules were designed apart from [takeovers](../../docs/design/recovery.md#takeovers), and their combination was first only argued.

**"A handover replaces the closing batch in case 2" was wrong.** The chain's node can open it again after a handover. So R may have shown a
batch that follows the handover which its recovery delivers. What settles a chain is an opening *above* all that S4 has delivered. Under O6,
the voters of a batch have delivered its opening, so S4 delivers that too, even on a forked chain. The same bound lets case 4 use a later writer
incarnation on a forked chain, which the first design had excluded.

| Clause | Mutant without it | Breaks |
|---|---|---|
| Only an opening above what S4 has delivered settles a chain | `SettlingAtAnyHandover` | P4 |
| The same for the incarnation in an earlier ack | `OwnAckOfOpenedIncarnation` | P4 |
| O6: no ack before the opening is delivered | `AckBeforeOpening` | P4 |
| Eligibility compares writer incarnations | `VoterIncarnationInEligibility` | P4 |
| Case 3 compares voter incarnations. Writers' need not show a peer's disk loss. | `UnequalIncarnations` | P4 |
| Evidence exempts the signer, not the chain's node | `ExemptingChainNode` | P4 |
| O4: a recovery records the writer incarnations in its replies | `RecoveryWithoutWriterIncarnation` | P2 |
| O7: no report after a recovery with evidence | `ReportAfterAdoptedEvidence` | P2 |
| O7: no report after a change of branch | `ReportAfterBranchChange` | P2 |

## What was checked

`crates/rivenhall-confirmation-model` has one chain with a fork, an earlier takeover, an announcement and an opening, `f` liars, and up to three
disk losses. Its `searches.txt` lists the searches, and [early-showing-results.txt](early-showing-results.txt) has their output.

- Every exhaustive search that finished, with 4 to 13 nodes, found no violation. Nor did 6.5 million random executions with up to 64 nodes.
- All 21 mutants fail, and so do the six bugs that led to [confirmations](confirmation.md) when a batch is shown at its delivery.
- One search first failed because the model let a recovery adopt a tip before its opening was delivered. The product does not (O6).
- Only argued: chains with more than two takeovers, the order of B9, S2, the operator's decision, and all liveness.

The simulator checks each early showing against the acks that the process has received, the holders of every shown batch at each settlement, and
that a node's messages follow what it has shown. Its operator settles a node only if the run has a liar, so honest peers alone must settle every chain.

Five tests had expected a node to publish although a silent or stopped sender had announced just before its disk loss. That is the cost under P4.
The four with a liar now apply the operator's decision first, which lifts nothing but S7. The fifth expects the wait until the stopped node returns.

`starvation` compares a starved node's latency with an idle one's, less a constant for the reports. Early showing lowered only the idle latency, so
those tests now wait for confirmations, as they did before. Their constant fell from 80 to the measured 66 ms, which lowers every absolute limit. The
limit of the one relative assertion was 245 ms in log order, and is 227 ms now.

## An independent test

A model tester built the hard case on real processes: a shown batch whose other holders were two liars and a stopped node, a fork, and an
erased disk. The node refused to publish, `settle` refused the subscriber's cursor, and the batch returned with its holder.

It found that `status` had no warning after `settle`, although the node still counts towards the limit of P1 and the runbook waits for empty warnings before
the next disk. The warning now stays. No test bounds how often an operator is needed: in the simulator, it was 3 of 1,500 seeds.
