# Bug: archive_mac_downgrade

Found by a model tester of the running system.

**Symptom.** After a disk loss, a node accepts indexes whose MACs were removed, and gives them valid ones.

**Cause.** Without a record on the disk, an archive whose newest index had no MAC counted as one of an earlier release. The check of
its links also passed whenever the new log had not reached the original.

**Fix.** Such an archive opens only for a data directory of an earlier release, or with `--adopt-archive`. An adoption cannot
overrule a disk that knows of MACs at that URL. Links are checked against the archive if the log lacks the original.

**Test.** `archive_without_macs_needs_the_word_of_the_disk_or_the_operator`.

**Cost.** A node that loses its disk before it has run this release needs `--adopt-archive` once.
