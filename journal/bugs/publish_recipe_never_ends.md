# Bug: publish_recipe_never_ends

Found by a model tester of the clients.

**Symptom.** The publish algorithm of docs/usage/api.md never timed out while all nodes were down, and could not send 2,500 waiting
messages.

**Cause.** A failed connection skipped the timeout and the backoff, and the page put all waiting messages in one request.

**Fix.** A failed connection reaches the timeout check, and a request is limited by `max_request_bytes`.

**Test.** `test_publisher_refuses_after_its_timeout_if_every_node_is_down` and
`test_publisher_sends_a_backlog_above_the_request_limit` in tests/recipes run the algorithm with grpcio. Both fail with the old
steps. The tester's script looks only for the old wording.

**Cost.** None expected; not measured.
