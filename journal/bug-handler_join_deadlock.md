# Bug: handler_join_deadlock

Found by a model tester of the fixes to the readers.

**Symptom.** A Python signal handler interrupted a waiting `publish`, and joined a thread that flushed the same producer.
Neither returned.

**Cause.** The fix of [flush_in_signal_handler](bug-flush_in_signal_handler.md) lets only the handler's own thread drop the
interrupted future.

**Fix.** None yet; the bug is open. Not attempted: let any thread drop it once a handler has run for longer than the interval
between checks for signals.

**Test.** `tests/known_bugs/scripts/handler_join_deadlock.py` is expected to fail.
