# Bug: flush_in_signal_handler

Found by a model tester of the clients.

**Symptom.** `flush` in a SIGTERM handler never returned if the signal had interrupted a waiting `publish`.

**Cause.** The handler runs inside that wait, whose future keeps its place in the window's fair semaphore.

**Fix.** A publish, flush, resume or read within a handler drops the interrupted future, which is created again afterwards.
Dropping it at every check for signals was rejected, because a large message would lose its place every 50 ms.

**Test.** `test_signal_handler_can_flush_while_a_publish_waits` fails with the old client. The tester's script passes.

**Cost.** A few more allocations per call; not measured.
