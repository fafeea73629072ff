# Bug: duplicate_endpoint_node

Found by a model tester of the clients.

**Symptom.** With a profile that repeated a node ID, a consumer's commits silently omitted the other node, which then held every
message.

**Cause.** Endpoints are found by node ID, and only their addresses had to differ.

**Fix.** Such a profile is rejected.

**Test.** `invalid_profile_is_rejected_with_its_cause` has this case, which failed before.

**Cost.** A profile cannot list two addresses of one node; a host name with both addresses does that.
