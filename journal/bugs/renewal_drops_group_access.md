# Bug: renewal_drops_group_access

Found by a model tester of the disk leads.

**Symptom.** `tls renew` and `client issue` changed a file from root:service 0640 to root:root 0600, and the node could not start.

**Cause.** The replacement copied only the owner.

**Fix.** It also copies the mode, and the group if that has rights of its own.

**Test.** `replaced_file_keeps_its_group_its_mode_and_the_link_to_it` fails without the mode. Both variants of the script pass.

**Cost.** None.
