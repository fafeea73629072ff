# Bug: recovery_waits_for_waiting_consumer (open)

Found by a model tester of the core.

**Symptom.** A node on an empty disk was still recovering and full after 40 s, held by its running consumer. Nothing is lost.

**Cause.** The new disk delivers early a message that the consumer lacks. That message holds everything after it in the log, so the disk
fills before the node reaches the consumer's cursor. D3 serves a cursor only once the node has reached it, so the consumer cannot commit.

**Attempt.** Serve a cursor that is ahead of the node where no copy can be hidden behind it. The storage property test of that passed, but
its gRPC test timed out on an overloaded machine, and the script was not run against it. By reading, it does not help if the late message is
from a sibling of the busy sender, or if the consumer commits only after its next message. It was not kept.

**Test.** `tests/known_bugs/scripts/recovery_waits_for_waiting_consumer.py` is expected to fail.
