# Bug: renewal_by_owner_fails

A lead of a model tester of the operator's tools.

**Symptom.** A renewal failed with `EPERM` if the key had mode 0640, and its owner was neither root nor in its group.

**Cause.** The replacement gets the group of the previous file, which such a user may not assign. Dropping the group would lock out
a service that reads the key through it.

**Fix.** In that case the file is overwritten in place: it is padded with newlines, written once and truncated.

**Test.** `owner_replaces_a_file_of_a_group_that_it_is_not_in` failed with `EPERM`. It needs root to prepare the file.

**Cost.** In that case only, a power loss during the write can tear a file of more than one sector.
