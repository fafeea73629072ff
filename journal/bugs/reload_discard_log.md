# Bug: reload_discard_log

Found by a model tester of the operator's tools.

**Symptom.** SIGHUP applied `discard_unread_messages`, and logged that it needs a restart.

**Cause.** The list of reloadable keys lacked it.

**Fix.** It is in the list, as the manual already said.

**Test.** `discarding_unread_messages_needs_no_restart` fails without it. The script passes.

**Cost.** None.
