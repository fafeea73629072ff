# Bug: interrupted_renewal

A lead of a model tester of the operator's tools.

**Symptom.** If `tls renew` or `client renew` ended between its two files, the new key lay beside the old certificate. The node then
failed every reload and start.

**Cause.** Two files cannot be replaced atomically. Keeping the key would avoid that, but a renewal also replaces a compromised one.

**Fix.** The renewal appends the new key, replaces the certificate, and then removes the old key. Nodes and the Rust and Python
clients use the key that matches the certificate. A client that reads only the first key still fails after an interruption between
the last two steps, until the renewal is repeated.

**Test.** `interrupted_renewal_leaves_usable_credentials` failed with `KeyMismatch`.

**Cost.** One more write.
