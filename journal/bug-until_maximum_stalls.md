# Bug: until_maximum_stalls

Found by a model tester of the fixes to the readers.

**Symptom.** With a constructed `until` cursor that has 2^64-1 for a node, a subscription stops showing messages once that
node's sibling has published.

**Cause.** The fix of [until_reorder](bug-until_reorder.md) waits for the sibling's whole end, which may hold a copy. That fix
stays, because the old bug was a wrong order with cursors that nodes had handed out.

**Fix.** None yet; the bug is open. Not attempted: wait only until the sibling has delivered a batch that depends on the passed
messages (D4).

**Test.** `tests/known_bugs/scripts/until_maximum_stalls.py` is expected to fail.
