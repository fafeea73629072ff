# Bug: cleartext_read_as_tls

Found by `clients/python/benchmarks/reading.py --unix` on an overloaded machine, before any release.

**Symptom.** In two of three runs, one connection to a Unix socket ended with an HTTP/2 protocol error at its first call. The Rust
client retries that, so only the plain gRPC reader showed it. No wrong byte can be delivered this way.

**Cause.** Both sides wrote their user ID and then read the other's. A slow node had therefore answered before it read, and the
client's first cleartext bytes arrived together with its last TLS record. rustls consumed both.

**Fix.** The node reads first, and then answers.

**Test.** `cleartext_needs_the_unix_socket_and_the_user_id_of_its_other_end` requires the node to be silent until the client's ID arrives.
