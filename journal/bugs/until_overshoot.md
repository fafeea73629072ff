# `until_overshoot`: a bounded read showed messages beyond its end

Found by the model testers of the clients and of recorded histories.

- **How it showed.** With an end inside a batch whose later message was a duplicate, some nodes showed five payments instead of
  one, and `digest --at` differed between honest nodes.
- **Cause.** `compute_visible` did not clip hidden ranges to the end. The gap before a range beyond the end became visible.
- **Fix.** Such ranges are dropped.
- **Test.** The property tests of [until_reorder](until_reorder.md#tests). Two failed before with "4:5 is out of range" and
  "4:6 is out of range".
- **Cost.** None.
