# Bug: invalid_request_memory

Found by a model tester of other systems' bug reports.

**Symptom.** A publish that waited for its predecessor kept 2 MiB and was charged 2 KiB.

**Cause.** Its buffers were reserved for the whole request, and the charge then fell to the size of the valid prefix.

**Fix.** `SubmissionBuilder::finish` frees the excess. The same mistake, found by reading: a refusal returned the charge of later
requests, which the session held until the client had read its receipts. The stream now keeps that charge; this part has no test.

**Test.** `submission_keeps_no_space_that_was_reserved_for_refused_messages` failed before. The script's node fell from over 2 GiB
to 83 MiB.

**Cost.** One more copy of a request whose messages are under about 64 bytes. Not measured.
