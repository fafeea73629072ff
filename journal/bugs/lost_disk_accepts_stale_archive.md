# Bug: lost_disk_accepts_stale_archive

Found by a model tester of the operator's tools.

**Symptom.** After a move of the archive and a disk loss, `node.toml` had the old `url`. The node continued that outdated copy without an
error, and `--from earliest` started at message 601 of 1,200. The present archive still had the earlier ones.

**Cause.** A new disk trusted any archive that had a chunk of this node, and a backup trusted the one that it knew.

**Fix.** One rule, in `archive/provisional.rs`, replaces the cases for an empty archive: every recovery makes the archive provisional, and a
provisional archive must reach the start of the log. The log's writer reports the recovery's start, its snapshot and its end, so the rule
also covers an old disk that the peers reveal. Every use of the layout checks it, so neither a reader nor an upload precedes the check.
The layout file records the state before the first request, because the archive may answer only after a restart.

**Test.** `g3_recovery_refuses_an_outdated_copy_of_the_archive` and `g3_outdated_copy_is_refused_if_it_answers_only_after_the_recovery`.

**Cost.** A node that needs `--rejoin` during a recovery also needs `--adopt-archive`. The simulator's operator needs neither, because no seed
with archives abandons a node.
