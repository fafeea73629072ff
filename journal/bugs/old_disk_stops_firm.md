# `old_disk_stops_firm`: one equivocation stops its firm's honest nodes (fixed unless no branch has a majority)

Found by a model tester of the known limits.

## How it showed

An undeclared old disk closed the chain of one node. Its sibling reached `max_needed_digests`, and neither abandonment nor an
empty disk helped.

## Cause

A fingerprint is needed until every sibling has a delivered batch that depends on it (D4), and a forked chain gets no further
batch.

## Fix

At first none was built. Three designs were examined on paper:

- Ignoring forked or abandoned chains in the horizon is unsafe. A certificate of that chain can still appear, and its copies would
  be shown twice. The horizon must also be a function of delivered headers alone, or peers no longer attest equal snapshots.
- An opening of the forked chain cannot cover the reported tips, since they are on two branches, and either may be certified.
- A sibling's batch can carry `q` acks that list the chain as forked. Their tips bound what can still be certified. This works
  only if the fingerprints of those undelivered batches, on every branch, enter the replicated state, and a liar can report a tip
  whose batch nobody has. It needs a new kind of batch, and new formats for headers and snapshots. This is the one to try next.

## Test

The tester's script shows it.

## Cost

None.

## Second attempt: a closing batch

The second design was rejected too early. An opening need not cover every branch, only `q` reports: the argument for S5 holds even
if the sender lies, so a branch that `q` reports omit has no certificate and never gets one. The forked node is one of the `f`
faults anyway, so its own ack may be among them. An undetected old disk leaves the forgotten branch at `f` peers or fewer, since
`q-1` responders lacked it.

So a node that starts with a forked chain recovers, and signs an opening with the highest expiry time (rule S6). Only such a batch
can follow it. `Horizon` ignores a chain whose delivered header is one, and so remains a function of headers. No format changes,
other than a set of nodes at the end of a checkpoint. The running node does not do this by itself, because it may have a live clone.

| Question | Choice | Rejected |
|---|---|---|
| May the chain publish again? | No | Evidence per incarnation. A recovery would have to know which incarnation each reporter's evidence covers, and a proven liar could continue. |
| Who may report and vote? | A peer that has not recovered since it learned of the fork | Every peer. A recovery adopts no tip of a forked chain, so its report could omit a vote. |
| What if the node stores the minority's branch? | It drops that and fetches each other peer's in turn, with backoff | Leaving it to the fetcher, which sees no gap |

The `s6_` tests failed without the change of B7, and pass. The sibling stopped at 40 of 100 messages. The tester's script
passes on real processes, once the forked node has been restarted.

**What remains.** With seven nodes or more, two live copies can split the peers so that no branch has `q-1` of them. Either branch
may then have a certificate that a second liar hides, so neither can be dropped. The same holds at any size for three branches, or
if too many peers have recovered since the fork. `forked_chain_without_a_majority_stops_firm` shows it, and is expected to fail. The
third design above would cover these cases. A liar that signs no closing batch stops its firm, as a silent node does.

**Cost.** A forked node with siblings recovers at its next start. Peers store and ack its superseded batches, within the window.

A later review looked for a rule without a new format, and found none. With a 3 to 3 split of seven nodes, the reports are the same whichever
side hides the second liar. No code was written for the third design.

## Why the present formats allow no rule

Let node 0 of seven be forked, with branch A at peers 1 to 3 and branch B at peers 4 to 6. A certificate needs five acks, and node 0 has acked
both. If node 4 is the second liar, it holds a certificate of A. If node 1 is, it holds one of B. Honest nodes receive the same in both runs
until that liar shows its certificate to one of them, which then delivers it.

| Rule | Failure |
|---|---|
| Close the chain on one branch, or below both | In one run, two honest nodes deliver different batches at one height (P2). |
| Ignore the chain in the horizon | The late batch's copies are shown twice (P6). |
| Refuse certificates of a forked chain | A slow honest node may have delivered it already, and its later batches depend on it. |
| Keep only the fingerprints that the locally known branches could copy | Nodes know different branches, so they attest different snapshots. One that lacks the certified branch shows its copies twice. |

So both branches must stay deliverable, and all nodes must agree on what they contain. That is the third design, which needs new formats. A fix is
thus possible, and has not been attempted in code.

## With takeovers

A sibling now signs the closing batch, without a restart ([takeovers](../decisions/takeovers.md)). A split without `q-1` reports on one branch remains.

**Since [tokens](../decisions/tokens.md),** a fork without a majority blocks the producers of that chain at once, and new names if it owns the namespace.

## With seals

The firms remove the node and [seal its chain](../decisions/membership.md#seals-without-endorsements) below the fork, after every voter has stopped there. A hidden certificate of either branch then delivers
nothing, and the heir owns the tokens. `m9_seal_frees_the_firm_of_a_forked_chain_without_a_majority` replaces the test that was expected to fail: it asserts the same stall, and then its end.
