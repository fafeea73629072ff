# Bug: two_instances_two_contents

Found by a model tester of the running system.

**Symptom.** Two instances of one named producer certify two contents under one number, without a fault.

**Fix.** None yet; the bug is open. `experiments/pending-fixes/leases-and-freshness.patch` has its analysis and any attempted
fix, which has not passed the full tests.

**Test.** `tests/known_bugs/scripts/two_instances_two_contents.py` is expected to fail.
