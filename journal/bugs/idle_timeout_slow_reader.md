# Bug: idle_timeout_slow_reader

Found by a model tester of the clients.

**Symptom.** A filtered subscriber that left 4 MiB unread for 16 s got `UnavailableError` from `idle_timeout`, on a healthy
node.

**Cause.** A full queue was detected by message counts, which a blocked response without messages does not change.

**Fix.** The stream sets a flag while any response waits for space, and the idle timeout starts again afterwards.

**Test.** `idle_timeout_waits_for_an_application_whose_queue_is_full_of_hidden_batches` gets that error without the fix. The
tester's script passes.

**Cost.** None expected; not measured.
