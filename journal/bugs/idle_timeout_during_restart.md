# `idle_timeout_during_restart`: `get_current_cursor` failed at once while a node restarted

Found by a model tester of the clients.

- **How it showed.** `subscribe --idle-timeout 500ms` exited with status 1 during a restart of 2 s.
- **Cause.** One temporary error ended the polling of a node.
- **Fix.** Temporary errors are retried until the timeout.
- **Test.** `current_cursor_waits_for_a_node_that_is_restarting`.
- **Cost.** Without a reachable node, the call now fails only after its timeout.
