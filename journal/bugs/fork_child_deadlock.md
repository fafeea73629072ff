# Bug: fork_child_deadlock

Found by a model tester of the clients.

**Symptom.** Of 77 children that were forked while their parent published, 10 hung in `Client.connect`. Others hung when they
dropped the inherited producer.

**Cause.** A runtime thread dropped each payload, a Python object, under PyO3's global lock, and the child inherited that lock.
Dropping a producer takes the lock of its window.

**Fix.** The payload is copied. A forked process leaks the inherited native objects, their getters raise, and `close` does
nothing.

**Test.** `test_child_that_is_forked_during_traffic_can_connect` fails with the old client. The tester's script passes.

**Cost.** One copy of each payload; not measured.
