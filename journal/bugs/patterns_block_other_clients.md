# Bug: patterns_block_other_clients

Found by a model tester of other systems' bug reports.

**Symptom.** 1,000 subscriptions of 256 wildcard patterns stopped gRPC for all clients for over 40 s.

**Cause.** Each message was tried against every pattern that shared a token with it, or had no literal token, on the thread that
serves all connections.

**Fix.** The index hashes a pattern's shape and literals, so a message costs one lookup per distinct shape, and subscriptions are
visited once per batch. Each client has a limit on indexed patterns and shapes. A subscription beyond it is not refused: it reads
every delivery by itself. Building a response also tries patterns, so one response has a bounded number of comparisons, and a
client's filters get half of one thread. A scan yields after 1 ms.

**Rejected.** A quota that refuses subscriptions would break a load within the documented limits. A scan per client would multiply
the cost by the number of certificates. Merging equal patterns alone leaves distinct ones unbounded.

**Test.** `patterns_of_one_client_block_no_other_client` lost its connection to the keepalive before.
`filter_that_is_too_large_for_the_index_shows_every_match` covers the other path. The script passes.

**Cost.** A client whose filters need over half of a thread falls behind. Not measured.
