# Bug: shutdown_with_hung_sync

Found by a model tester of the known limits.

**Symptom.** A node still ran 30 s after SIGTERM while a sync hung.

**Cause.** The supervisor waited for every thread without a timeout, also after a failure.

**Fix.** It gives up after 20 s, and the process exits with status 1. That is a crash, which the log tolerates. A thread in
uninterruptible kernel I/O still delays the end of the process.

**Test.** `shutdown_abandons_a_thread_that_hangs` fails without the timeout. The script passes.

**Cost.** A shutdown that needs over 20 s is cut short.
