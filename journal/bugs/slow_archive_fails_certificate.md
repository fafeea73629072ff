# Bug: slow_archive_fails_certificate

Found by a model tester of the operator's tools.

**Symptom.** With 0.5 s per archive request, `certificate get` of an archived message timed out on every node.

**Cause.** The node sends nothing during its search, and a call had 3 s.

**Fix.** After such a failure, a node that answers a status request gets the call again, with 48 s. A longer first timeout would have
delayed the failover from a paused node.

**Test.** `lookup_waits_for_a_node_that_reads_a_slow_archive`.
