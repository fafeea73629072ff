# upgrade_forgets_stable (open)

Found by a model tester of the operator's tools. It is [`restart_forgets_stable`](restart_forgets_stable.md) at the old release's last stop.

- **Symptom.** Three of four nodes upgraded from 7fc9b6a. They counted 51 MiB of stable history as held by the fourth, and its publisher got
  `SHARE_EXCEEDED`. Nothing is lost.
- **Cause.** That release saved its peers' releases only for a deletion. A logged ack has only a digest of them, and the late member cannot
  repeat them across wire versions.
- **Why it stays** (reasoned). The directory looks alike whether the member had released that history or its consumer was stopped. Calling it
  stable would delete the only other copies in the second case. Exempting it from the shares would only turn the refusal into `DISK_FULL` for
  all firms. Accepting acks of the old wire version would help while the member runs, and was not built. The changelog has an upgrade step.
- **Test.** `tests/known_bugs/scripts/upgrade_forgets_stable.py` is expected to fail, and passes with that step.
