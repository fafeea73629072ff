# `reinstate_ignores_archive_start`: `reinstate` hid a deletion on a node with an archive

Found by a model tester of the operator's tools. A node deleted what an abandoned member lacked, and then got an archive.
`retention reinstate` reported no deletion.

A node with an archive took it for complete, also in its snapshot offers. It now follows the archive's generations down from the
log's floor, on each chain, and reports the rest as deleted. An archive that has not answered still counts as complete.

Test: `g4_reinstatement_reports_what_was_deleted_before_the_archive_was_added`.
