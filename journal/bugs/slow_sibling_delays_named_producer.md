# Bug: slow_sibling_delays_named_producer (fixed by tokens)

Found by a model tester of the fix of [burst_two_contents](burst_two_contents.md), which causes it.

**Symptom.** An idle node's outbound links got 2.2 to 2.5 s of delay. Each message of a named producer with the firm's profile then took 12 to 19 s
instead of 4 to 9 s. One publish failed with a timeout of 15 s, and none with the default. With only the healthy sibling's profile it took 0.1 s.

**Cause** (from reading). The sibling yields to each late request, although its reservation has expired. The delay counts as late input, which extends that
yield, and the limit of 10 s starts again with each number.

**Fix.** None was built. A late response that names no higher number could end the extension, if it is known to follow the last yield.
The extension stays, because two receipts for one number are worse than this delay.

**Test.** `tests/known_bugs/scripts/slow_sibling_delays_named_producer.py` is expected to fail.

**Closed** by [tokens](../decisions/tokens.md), which deleted its script or test. There are no yields to extend.
