# Bug: moving_producer_repeats_takeovers (fixed by tokens)

Found by a model tester in the [checks of takeovers](../measurements/checks-of-takeovers.md).

**Symptom.** Only the link between two siblings is cut, and one named producer keeps moving between them. Both nodes are healthy and publish through
relays. Yet 6521801 started 7, 8 and 12 takeovers in 40 s, with 4, 5 and 7 nodes. Each ends the superseded node's unfinished streams, and its other
producers paused for up to 1.4 s. No message was lost or repeated.

**Cause** (from reading). Only a sibling's own frames and acks end its silence (O5), and a delivery on its chain does not. The backoff ends at 4 s since
b7366cd. With the earlier limit of 16 s, two runs had 2 and 5 takeovers.

**Fix.** None was adopted. [Takeovers](../decisions/takeovers.md) describes an attempt. Repair the link, or keep the producer on one node.

**Test.** `tests/known_bugs/scripts/moving_producer_repeats_takeovers.py` is expected to fail. It counted 12 takeovers in 30 s, and passes with `--control`.

**Closed** by [tokens](../decisions/tokens.md), which deleted its script or test. Requests and transfers travel in the chains, and a relayed ack ends a silence.
