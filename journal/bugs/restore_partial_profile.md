# Bug: restore_partial_profile

Found by a model tester of the ledger.

**Symptom.** `ledger restore` succeeded with a profile that listed one of the firm's two nodes, and that node was behind. The
next order reused a number and was not paid.

**Cause.** The command asked the profile's nodes, not the firm's.

**Fix.** It refuses a profile that omits a node of the firm, for which the Python client has `firm_node_ids`. All nodes must
also report the same acked and delivered number.

**Test.** `test_restore_refuses_a_profile_without_every_node_of_the_firm`; the old command exits 0. The tester's script passes
on the fixed ledger.

**Cost.** None expected; not measured.
