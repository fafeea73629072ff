# Bug: producer_stalls_after_faults (open)

Found by the promise test at 7b76f2a, in its one run of 20 minutes with a liar.

**Symptom.** The named producer `firm-0/a0` had not finished 240 s after the last fault. The other publishers ended, and so did the final
markers through every honest node. No other check failed.

**Cause.** Unknown.

**Fix.** None was attempted, for lack of time.

**Test.** There is no short one. The run used [`machines.py`](../tests/promises/README.md#separate-machines) with seven loopback hosts and
`--seed 41 --duration-s 1200 --nodes-per-firm 3 --recorder-count 1 --disk-budget-mib 1536 --lying-firm`.
