# Bug: unanswered_archive_blocks_earliest (open)

Found by a model tester of the fix of [earliest_skips_retained_history](earliest_skips_retained_history.md), which causes it.

**Symptom.** A node started with a new archive that did not respond. `subscribe --from earliest --idle-timeout 1s` exited 1 without a message,
although the healthy sibling had the same history.

**Cause** (read). A node takes an archive that has not answered for complete, and the client no longer leaves the node with the longest history.

**Fix.** None was attempted. Until the archive answers, nobody knows that it is empty, and a failover could hide archived messages. That was
the worse bug, so its fix stays.

**Test.** `tests/known_bugs/scripts/unanswered_archive_blocks_earliest.py` is expected to fail. It failed once, and passed once with `--control`.
