# Bug: interrupted_calls

Found by a model tester of the clients.

**Symptom.** A Python `publish` that raised `KeyboardInterrupt` had often queued its message, so repeating it paid twice. An
interrupted read could drop a message.

**Cause.** Python runs a handler between any two bytecodes, also just after the native call has returned.

**Fix.** That window cannot be closed. Making the methods native would only move the exception into the caller's frame, before
it has stored the result. `Producer.publish_count` and `Subscriber.read_count` change in the same native call as the effect, and
docs/usage/python.md says how to use them. The first read loop subscribed again after every interrupt, and made no progress at
one signal per 0.3 ms.

**Test.** `test_documented_loops_are_exactly_once_under_interrupts` replaces the tester's script, with the same signals and
2,000 messages. That script repeats each call without asking, which no implementation can make safe.

**Cost.** Two properties.
