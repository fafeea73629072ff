# A check of exemptions, changed tests and unconfirmed causes

A model that wrote none of them checked these, all from before 7fc9b6a. It read the commits, and ran only what is stated.

## Exemptions of the promise test

No fix has made one unnecessary. Both of CI's commands passed at def3f22 on an overloaded machine, with each use of the second exemption logged.

| Exemption | Finding |
|---|---|
| A recovering node may fail to start on a full file system | Still needed: the start may have to mark the loss or complete a snapshot. It applies only during that fault, to that error and before the node has started. Neither run has that fault. |
| A subscriber may fail after 30 s unreachable, or 8 s without a current node | Both are the documented timeouts. The runs used it 0 and 8 times, each for a stopped, silent or recovering node, or a lost quorum. The subscriber resumes, and must still get every message. Weakness: the test does not check that a fault was active. |
| A disk counts as recovered despite missing shards | This excuses no violation. It lets the next disk loss start earlier, so it only makes a run harder. |

The run of 21 minutes was not repeated, and says nothing about this build.

## Changed tests

| Change | Verdict |
|---|---|
| 19b98fd expects readiness only after the consumer has resumed | Right. A new disk cannot know the commit, so the consumer must hold it. The test now also requires all 120 deliveries before that. |
| 4d9f2ee takes the congestion baseline from before the fault | Stricter: the old one included messages that the fault delayed. |
| 1fcec8c lets the ledger test's liar keep its feeds | Stricter: the liar makes more copies, and no assertion changed. |
| The budget harness can charge held data to no firm | It had left the small file system without shares. Since af09b32, both tests of the refusal run both ways and check the holder. |
| 8d04730 replaces three `s4_` tests | Stricter. They had accepted a recovery that ends with an unreported chain, and now require a report and no warning. af09b32 restored the one lost case, a certified parent. |

## Unconfirmed causes

| Failure | Finding |
|---|---|
| [`DISK_FULL` after a return](../decisions/full-after-return.md) | Two causes have evidence, and the third only a calculation. The scenario was not run for this check. A fourth cause of a full returning node, below 7 nodes, is [now fixed](../bugs/late_message_blocks_catch_up.md). |
| [559 MiB in the soak](../decisions/producer-state.md#memory-in-the-soak) | Unconfirmed. The failure was never reproduced, and the soak was not repeated. |
| [An archived certificate reported as deleted](../decisions/simulator.md) | The fix in 24de592 covers the reader of certificates, and has a test. No seed of the failure is on record, so the cause is likely and cannot be confirmed. |
