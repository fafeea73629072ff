# Bug: archive_mac_downgrade

Found by a model tester of the running system.

**Symptom.** After a disk loss, a node accepts indexes whose MACs were removed, and gives them valid ones.

**Fix.** None yet; the bug is open.

**Test.** `tests/known_bugs/scripts/archive_mac_downgrade.py` is expected to fail.
