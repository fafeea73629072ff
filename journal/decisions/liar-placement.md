# Where a liar sits

## Problem

The simulator and the real-process testbed need the same lying behaviors, and the production binary
must contain none.

## Options

| Option | For | Against |
|---|---|---|
| Switches inside the replica | The liar's state always matches its lies | Lying code in the product, or a second build that is no longer the tested one |
| A separate implementation of the protocol | Unlimited lies | Repeats repair, recovery and storage, and falls behind them |
| A proxy process on the peer ports | No hook in the node | Repeats TLS, the handshake and framing; the simulator has none of these |
| A filter between an honest replica and the network | One implementation without I/O; new messages pass through unchanged | The replica does not know what was signed in its name |

None was measured. The filter won. The node has one optional trait object on its peer connections, which
costs one branch per frame when absent.

## Consequences

- A replica halts when it sees a statement of its own key that its log lacks (S2). The filter therefore
  hides the liar's own acks, batches and announcements from it.
- Once a forged batch is certified, the replica can deliver nothing that depends on it. So the filter
  writes batches, acks and openings itself, in reaction to honest nodes' messages.
- Reacting to honest traffic, rather than to a timer, makes floods follow the load and end with it. A
  timer would spend a simulation's CPU on idle periods.
- Colluding liars share only a seed, which selects the victims. Voting for both branches of a fork
  needs no coordination either: a liar echoes each peer's own ack, which also supports twins.
