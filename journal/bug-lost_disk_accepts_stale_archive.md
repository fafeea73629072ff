# Bug: lost_disk_accepts_stale_archive (open)

Found by a model tester of the operator's tools.

**Symptom.** After a move of the archive and a disk loss, `node.toml` had the old `url`. The node continued that outdated copy without an
error, and `--from earliest` started at message 601 of 1,200. The present archive still had the earlier ones.

**Cause.** A new disk trusts any archive that has a chunk of this node.

**Fix.** None was built. The next to try: after a recovery's snapshot, require an archive that reaches it. A node that was abandoned before it
lost its disk would then need `--adopt-archive`, which the simulator's operator must learn.

**Test.** `tests/known_bugs/scripts/lost_disk_accepts_stale_archive.py` is expected to fail.
