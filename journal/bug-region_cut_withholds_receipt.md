# Bug: region_cut_withholds_receipt (open)

Found by a model tester of the protocol's fixes.

**Symptom.** Among seven nodes in three regions, one is paused, and two regions reach each other only through the third. A sender had no
receipt within 14 s, although it had delivered the message. 7fc9b6a took 1.3 s, as does a run without the pause.

**Cause.** Not traced. The receipt waits for the reports of [B9](confirmation.md), which that release did not have.

**Fix.** None was attempted. B9 stays, because the bugs that it fixes lost messages.

**Test.** `tests/known_bugs/scripts/region_cut_withholds_receipt.py` is expected to fail.
