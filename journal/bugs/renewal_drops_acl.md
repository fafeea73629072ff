# Bug: renewal_drops_acl

Found by a model tester of the fixes to the ledger and the clients' service.

**Symptom.** After `tls renew`, a service that read its key through an access control list could not, and the file's group
could.

**Cause.** The list was not copied. The fix of [renewal_drops_group_access](renewal_drops_group_access.md) copied the mode,
whose group bits are that list's mask.

**Fix.** The list is copied too.

**Test.** `replaced_file_keeps_its_access_control_list` fails without the fix. The tester's script passes.

**Cost.** None expected; not measured.
