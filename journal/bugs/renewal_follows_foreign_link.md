# Bug: renewal_follows_foreign_link

Found by a model tester of the fixes to the ledger and the clients' service.

**Symptom.** `tls renew` as root overwrote a root-only file, to which the service's user had linked `node.crt`.

**Cause.** The fix of [revocation_replaces_symlink](revocation_replaces_symlink.md) followed any link.

**Fix.** Each link on the way must belong to root, the calling user or the target's owner.

**Test.** `link_is_followed_only_if_its_owner_could_write_the_target`, which as root fails without the fix. The tester's script
passes.

**Cost.** None expected; not measured.
