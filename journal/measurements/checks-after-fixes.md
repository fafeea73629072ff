# Checks after the bug fixes

All ran on 8 shared cores.

| Check | Code | Result |
|---|---|---|
| The testers' scripts for the bugs of 7fc9b6a, with 25 variants and 3 adapted copies | Between 4f361cd and 7b76f2a | 137 of 146 pass |
| Promise test, 20 minutes with a liar: 232 kills, 88 pauses, 30 lost or old disks | 7b76f2a | No loss or wrong answer in 79,691 messages. One producer never finished, so it failed. |
| The three ignored model searches | 7336a0c | No fork |
| The 189 mutants, partly with selected tests only | 4f361cd | 183 detected |
| 18 new mutants, and 3 of those 6 after new tests and a new detector | 7b76f2a | All detected |

That run used `machines.py` with seven loopback hosts and `--seed 41 --nodes-per-firm 3 --recorder-count 1 --disk-budget-mib 1536 --lying-firm`.
This leaves two honest firms, so the workload gave two producers the name `firm-0/a0`. One finished 5,628 messages. The other rightly got
`SEQUENCE_CONFLICT` for its number 1 until the end. The run was not repeated with three honest firms.

The selected tests did not detect "B9 comparison waits for other messages", "B9 refusal of an unconfirmed message" and "G3 heights of an earlier
archive allow deletion". Neither the simulator nor the gRPC tests ran against them.

| Failing script | Reason |
|---|---|
| `old_disk_forks_id`, also with `--two-disks` | Open |
| `slow_archive_repeats_uploads --2mbit` | [Open](../bugs/slow_archive_repeats_uploads.md#what-remains) |
| `interrupted_calls`, `restore_partial_profile` | Their [adapted copies](changed-tests.md) pass. |
| `orphaned_message`, also with `--equivocate`; `remove_orphans_drops_live_entry` | The set-up fails, probably because it needs a message that only one node has shown, or a forked node that resumes. |
| `archive_retry_search_limit` | Its 460,000 producers now exceed the limit of its budget. |

Not run: the scenarios that CI skips, apart from `absent-member`, `idle-latency` and `local-throughput`; a campaign of fresh simulator seeds; and overload above 24 nodes.
