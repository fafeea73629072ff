# Bug: archive_ignores_older_generation

Found by a model tester of the operator's tools.

**Symptom.** After a disk loss, two generations held the first 100 messages. One part of the newer one was lost after every log had deleted them,
and a replay showed 0 of 700 messages.

**Cause.** Reads and repairs used only the newest generation that held a batch.

**Fix.** The repair of the archive, and that of the log, take the batch from any generation in which it is intact.

**Test.** `g3_older_generation_repairs_a_newer_one`.

**Cost.** A read is unavailable until the patch is written.
