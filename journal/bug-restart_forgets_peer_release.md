# Bug: restart_forgets_peer_release

Found by a model tester of the running system.

**Symptom.** A restart forgets what a stopped peer has released, if the node's own consumer is behind.

**Fix.** None yet; the bug is open.

**Test.** `tests/known_bugs/scripts/restart_forgets_peer_release.py` is expected to fail.
