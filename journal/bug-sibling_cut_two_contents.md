# Bug: sibling_cut_two_contents

Found by a model tester of the running system.

**Symptom.** BRIEF-7 (two_instances_two_contents): two instances certify two contents under one number if only the siblings'
link is down.

**Fix.** None yet; the bug is open.

**Test.** `tests/known_bugs/scripts/sibling_cut_two_contents.py` is expected to fail.
