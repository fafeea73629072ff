# Released heights from a sample of frontiers

## Problem

An ack states `released` as one height per chain. It must be causally closed, because a node with an empty disk starts
there (G5), and it must never decrease. A consumer commits something else: sequences, perhaps inside a batch, in the
order of another node, ahead of this one, or not closed at all if the application built the cursor itself.

## Options

| Option | Memory | Drawback |
|---|---|---|
| Keep each unreleased batch's height, sequence and dependencies | Grows with the backlog: 24 million batches an hour at 64 nodes and 10 ms | A stopped consumer exhausts memory long before the disk |
| Ask storage for the first delivery that the cursor lacks | None | A disk read outside the state machine per commit, and a second record for the answer |
| Keep a bounded sample of prefixes of the local delivery order | 64 frontiers of 16 bytes per chain | `released` trails the consumer |

The figures are computed, and only the last option was built.

## Decision

Every prefix of the local delivery order is causally closed (B5), so the node never examines a dependency. Each delivery
adds a frontier. At 65, the one whose neighbours are closest in log bytes is dropped. The 63 candidate gaps sum to at most
twice the backlog, so no gap exceeds 2/63 of the longest backlog. The newest frontier is always kept: a current
consumer releases everything, and a full disk can drain.

`released` is then a function of the log, with no record of its own. Declarations are records too, written before the first
delivery of a start, so a replay never depends on today's configuration.

Nodes do not forward commits to their firm's other nodes. That would add a peer message and trust between nodes, and
the client would still have to repeat its commit after the firm's only node lost its disk.

## Corrections to the first design

- An abandoned consumer held retention again at its next commit. A slow one would then lose data and block the node a
  second time. Requiring a current cursor fails too, because no commit is current under load. It now has to
  cover what was delivered when it was abandoned.
- A commit is a control record, so a full disk accepted it. A cursor may be ahead of the node, so a client could grow a full
  log forever. A full node now takes only commits that pass a frontier.
