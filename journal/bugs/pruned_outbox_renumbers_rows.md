# Bug: pruned_outbox_renumbers_rows

Found by a model tester of the clients.

**Symptom.** After rows with receipts were deleted, a paused second publisher paid one order twice and dropped another.

**Cause.** It selected the rows from its next number on, and its producer numbered them by position.

**Fix.** It selects the rows without a receipt together with their numbers, sends only consecutive ones, and starts a new
producer at any other number than the expected one.

**Test.** `test_lagging_publisher_keeps_the_numbers_of_a_pruned_outbox`; the old code pays 1, 100, 7, 7. The tester's script
passes on the fixed ledger.

**Cost.** None expected; not measured.
