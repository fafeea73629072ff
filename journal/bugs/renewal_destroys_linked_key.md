# Bug: renewal_destroys_linked_key

Found by a model tester of the operator's tools.

**Symptom.** If `node.key` and `node.crt` were links to one file, `tls renew` exited 0 and left only one of the two in it.

**Cause.** The check for a combined file compared the unresolved paths, and writes had begun to follow links.

**Fix.** It compares the resolved paths.

**Test.** `renewal_keeps_both_credentials_in_a_file_with_two_links` was seen failing with the old comparison.

**Cost.** None.
