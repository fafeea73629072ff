# Bug: graceful_stop_cancels_calls

Found by a model tester of the clients.

**Symptom.** At SIGTERM, 7 and 3 of 80 open calls ended with `CANCELLED`. docs/usage/api.md calls that final, so a gRPC client gave up during a
rolling restart. The Rust and Python clients retried.

**Cause.** The stop dropped calls and connections in any order. HTTP/2 resets the stream of a dropped call, and a connection that still ran sent that.

**Fix.** A call ends with its connection instead of with the node. The client sees only the closed connection.

**Test.** `stopping_node_closes_connections_without_resetting_their_calls` failed on the old code. The tester's script now got `UNAVAILABLE` in 240 of 240 calls.

**Cost.** None.
