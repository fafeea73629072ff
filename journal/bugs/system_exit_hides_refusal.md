# Bug: system_exit_hides_refusal

Found by a model tester of the clients.

**Symptom.** `sys.exit(0)` within `with producer:` exited 0, although an order was refused.

**Cause.** Any exception suppressed the error of `flush`.

**Fix.** A successful `SystemExit` or a `GeneratorExit` no longer does. Any other exception gets the error as a note.

**Test.** `test_successful_exit_does_not_hide_a_refusal` fails with the old client. The tester's script passes.

**Cost.** None expected; not measured.
