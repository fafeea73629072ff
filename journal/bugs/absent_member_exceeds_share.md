# absent_member_exceeds_share

Found by a model tester that ran the scenarios. The bug is open.

- **Symptom.** `scenarios/absent-member.toml` ended with `SHARE_EXCEEDED` for its busiest firm in 5 of 5 runs on a quiet machine. On a busy one, 2 of 2
  runs certified all 156,000 messages within the budget, and failed with 13 and 27 `OVERLOADED` refusals instead.
- **Cause.** The liar holds every message, and whether they fit depends on the number of batches, which rises with the machine's speed.
  Of 128 MiB, 103 can be held, and the busiest firm's share needs about 3.5 of those to stay free.

  | MiB at the end | Quiet machine | Busy machine |
  |---|---|---|
  | Shards, of which 78 are a quarter of the messages | 83 | 80 |
  | Outlines, with a signed header per batch | 11 | 5 |
  | Carry files with the open ranges | 7 | 4 to 8 |
  | Active segment | 2 | 2 |
  | Sum, against about 99.5 | 103 | 91 to 95 |

  No space is leaked. The formulas of docs/operations/capacity.md give `H` = 91 MiB for this budget, and at least 94 MiB for this load before any batch is
  counted. So the scenario asks for more than the documents promise. It was [sized](../decisions/shards.md#the-capacity-of-absent-membertoml) before shares existed.
- **Attempts.** At first none was built. By calculation, rewriting carry files earlier gains under 3 MiB, and dropping the signatures from outlines 1.5 MiB;
  neither suffices alone. A real margin needs outlines without a header per batch, which changes snapshots and the data format.
  [Garbage in carry files](carry_garbage_is_held.md) is now freed and not charged. One run on 4 shared cores before that, and
  one after, certified all messages in large batches and failed with 58 and 25 `OVERLOADED` refusals. Its effect on a quiet machine is unknown.
- **Against the documents.** With `b` = 1,000, `G` sums to 107 MiB over the run: 78 of shards, 12 of headers, 11 of fingerprints and 6 of
  certificates. That is 1.18 `H`, and the documents promise a firm's share only up to 0.66 `H`. The absence alone takes 0.97 `H`.
  By calculation, a replacement that fills `H` and still passes twice the budget during the absence needs about 224 MiB and 39 s of absence.
- **Test.** `tests/known_bugs/scripts/absent_member_exceeds_share.py` is expected to fail. The scenario is unchanged, and CI does not run it.
- **That replacement was rejected** by an [independent check](../measurements/changed-tests.md): it passes only by diluting the fixed overhead.
  Both versions ran once at 4f361cd with `--max-backlog 2000`, at a load average near 100. Neither had a violation or `SHARE_EXCEEDED`, and both failed on
  other refusals. The original did not drain either: its publishers got `TOO_OLD_TO_COMPARE` 566 times, probably for messages that were already compacted.
- **On 0.2.0 the scenario no longer shows it.** Three runs on a [quiet machine](../measurements/one-machine.md#faults-and-clients) had no refusal, and one on a
  [saturated machine](../measurements/checks-of-scenarios.md) no `SHARE_EXCEEDED`. Which change made the load fit is unknown. No run has tried a lower rate, at which the overhead per batch is larger.
