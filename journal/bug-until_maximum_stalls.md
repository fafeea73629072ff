# Bug: until_maximum_stalls

Found by a model tester of the fixes to the readers.

**Symptom.** With a constructed `until` cursor that has 2^64-1 for a node, a subscription stops showing messages once that
node's sibling has published.

**Cause.** The fix of [until_reorder](bug-until_reorder.md) waits for the sibling's whole end, which may hold a copy. That fix
stays, because the old bug was a wrong order with cursors that nodes had handed out.

**Fix.** None yet; the bug is open. One attempt waited only until the sibling had delivered a batch that depends on the passed
messages (D4). Its property test showed a message repeated or out of order, which is worse than the stall, so it was not kept. That
cause is unknown. Such a fix must also wake subscribers at an empty delivery.

**Test.** `tests/known_bugs/scripts/until_maximum_stalls.py` is expected to fail.
