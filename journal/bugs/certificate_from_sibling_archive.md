# Bug: certificate_from_sibling_archive

Found by a model tester of the clients.

**Symptom.** `certificate get` failed if the first node had deleted the message and its sibling had it in a slow archive.

**Cause.** The second pass gave 48 s only to the first node that answered a status request. There was no second pass if one node
answered `NOT_FOUND`.

**Fix.** The second pass gives every node 48 s, and also follows `NOT_FOUND`. The status request is gone: the timeouts of the
handshake and the keepalive already detect a paused node.

**Test.** `lookup_waits_for_the_slow_archive_of_a_sibling` failed on the old code. So did the tester's script, which now passes in
12 s.

**Cost.** `NOT_FOUND` takes two calls per node, and up to 48 s more for each node that answers PINGs but not the call.
