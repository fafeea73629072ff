# Bug: handler_join_deadlock

Found by a model tester of the fixes to the readers.

**Symptom.** A Python signal handler interrupted a waiting `publish`, and joined a thread that flushed the same producer.
Neither returned.

**Cause.** The fix of [flush_in_signal_handler](flush_in_signal_handler.md) lets only the handler's own thread drop the
interrupted future.

**Fix.** The interrupted future is kept in one slot per process instead of one per thread. Its thread holds the GIL unless a handler
is running, so another thread finds it there only then, and drops it.

**Test.** `test_signal_handler_can_flush_while_a_publish_waits[join_flushing_thread]`.

**Cost.** Two uncontended locks per wait; not measured.
