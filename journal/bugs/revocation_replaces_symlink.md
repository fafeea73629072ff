# Bug: revocation_replaces_symlink

Found by a model tester of the operator's tools.

**Symptom.** If a firm's `clients.toml` was a symbolic link to the node's file, a revoked client kept its access.

**Cause.** Provisioning renamed the new file over the link.

**Fix.** It replaces the link's target.

**Test.** `replaced_file_keeps_its_group_its_mode_and_the_link_to_it` writes through a link.

**Cost.** None.
