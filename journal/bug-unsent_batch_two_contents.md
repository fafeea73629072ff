# `unsent_batch_two_contents`: a returning node adds a second content

Found by a model tester of the known limits. It is open.

- **How it shows.** A node signs a batch and crashes before any peer has it. Another instance of the producer certifies other content
  under that number on a sibling. The node returns, and both contents are delivered. Only the sibling's had a receipt before that.
- **Cause.** A signed batch must be resent (B1), and peers ack it whatever the firm has certified meanwhile.
- **Test.** `tests/known_bugs/scripts/unsent_batch_two_contents.py` is expected to fail.

## Why no rule for reservations closes it

Take two runs in which node A reserves a producer and then falls silent. In one it has died before signing, and in the other it has
signed a batch that is delayed. Nobody else can tell them apart. In the first, the sibling must send at some time, or a dead node blocks
the producer for good. So it also sends in the second. [Reservations](bug-sibling_cut_two_contents.md) reduce the bug to this case: a
batch that the common peer has not acked 0.5 s after the reservation's end. A lying sibling can sign at any time.

| Option | Why it was not built |
|---|---|
| Reserve the fingerprint at a quorum before signing | It adds a round trip and a sync to every message. A dead node's number is blocked for other content, unless the peers also store the payload and a sibling adopts it. |
| Peers refuse to ack a second content | The honest chain then holds a batch that is never certified, and needs a recovery that drops it. That batch may have other producers' messages. A lying sibling could force this at will. |
| Subscribers skip the second content | Nodes deliver the two in different orders, so it would be a fork. |

An application that stores each instruction before publishing it, and retries with that content, is not affected.
