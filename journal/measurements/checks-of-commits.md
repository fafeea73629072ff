# Checks of overlapping commits

A model that wrote none of the code read it at 0000c08, against the argument in [serial-syncs](../decisions/serial-syncs.md). It ran nothing.
It read the writer, the tail copies, the mark, recovery, the loss handling and the node's log threads.

## Defects

Both are open at that commit. They are in `restore_tail_copies`, need a power loss first, and lose a signed statement without marking the loss.

| Defect | Sequence | Smallest fix | Test |
|---|---|---|---|
| Unreadable copy | Ended commits are only in copies. The start's read of one fails with a temporary `EIO`, which `read_body` reports like a torn copy. The log ends early, and the start removes the copies. One file loses votes; one of each series loses an own batch. | `detect_read_failure` and `check_read_failures`, as in `read_spare` | `fail_reads_at` on a needed copy: the start fails, and succeeds completely once the fault is cleared |
| Missing newest segment | A segment's first commit has an own batch, and ends with one copy, which proves only the previous segment synced. The mark is not written back, and that segment has no index file yet. The new segment is then missing, so its copy is skipped. The synced mark used to reveal this. | `mark_loss` if a copy's segment is neither sealed nor present. Its name is synced before any copy, so a power loss alone cannot cause that. | Removal as a third kind of damage in `s1_power_loss_and_damage_to_one_file_remove_no_own_batch_unnoticed` |

Both were then reproduced, and fixed as proposed. `s1_copy_that_cannot_be_read_fails_the_start_and_loses_no_commit` and
`s1_power_loss_and_a_missing_newest_segment_remove_no_own_batch_unnoticed` failed before the fixes. The price: a bad sector in any tail
file fails the start, as one in the log does, until the operator starts the node with `--restored`.

## No defect found

| Question | Reason |
|---|---|
| Does a commit end before an earlier one is durable? | The segment and each series advance only over a complete prefix, and commits leave one queue in order. |
| Is a copy overwritten too early? | Only after a durable proof covers it. That proof is in another file, which needs a higher one in turn. |
| Does a stale copy apply? | An erased disk has a new salt. A copy names its segment's first index, and is skipped once that is sealed. A start removes all copies durably before its first commit. |
| Is a failed sync lost? | Each file has one sync at a time, on a handle that was opened before the write. `ENOSPC` from a sync is fatal. Threads do share the directory's handle, so only one of them may see its error, which stops the node. |
| A crash during the start? | The copies stay until the segment and the mark are synced, and writing them back is idempotent. |
| Directory entries? | A new copy counts only after a sync of the directory. A file whose write found the disk full is removed, and is new again. |
| Backups? | `--restored` drops unproven records after the copies are written back. The runbook replaces the whole directory, so no newer copy remains. |
| Released directories? | They have no copies, and the record format is unchanged. |

## Changed tests

| Test | Verdict |
|---|---|
| `own_batch_is_proven_synced_after_a_power_loss` | As strict. It still covers the mark, with a budget that has no space for a copy. `copy_restores_an_own_batch_*` and the random test cover copies. |
| The two sync counts | As strict for commits: the counts are still exact, and allow one sync of the directory per tail file. The size check no longer covers tail files, and no changed test bounds them. |
| `each_metadata_file_can_be_damaged_removed_or_foreign` | As strict for the earlier files. It excludes `*.tail`, for which other tests only flip bits and truncate. A missing, foreign or unreadable copy needs a case. |
| `records_inside_a_torn_payload_prove_nothing` | As strict: without the removal, the copy would repair the commit before the search runs. |
| `start_durably_removes_spares_*` | As strict: removing the copies first keeps their sync from hiding a missing one. |
| The simulator's S1 check | Stricter for own batches. Weaker for votes, as the limit now is. It takes the synced index from the writer, so it does not check the bound of two syncs. |
| Its history check | No earlier case is lost, since backups had no running commits. It exempts those of a declared restore, so only `s3_restored_backup_drops_a_commit_that_was_not_synced` checks that they are dropped. |
| Its backup fault | As strict. A restore without `--restored` still never has a running commit, although a real backup can. |
| Its runs without faults | Unchanged, but only because they keep atomic commits. **Open:** with overlapping commits, seed 8 of `distant_followers_catch_up_with_other_seeds` does not drain, by the author's report. No test reproduces that; make `has_atomic_commits` return false. |
| 137ed73: BBR's restart | Stricter: the table has the outdated minimum round trip, and five more cases. |
| 137ed73: the datagram rate | As strict for the pacer. No changed test checks that `start_block` consults it. The new assertion on the send buffer also passes if `configure_remote` does nothing. |
| f762577: the proxies | No test changed. Each link keeps its order, queue limit and partition. `local-128.toml` is new, and 947bbf4 lowered it from 500 to 200 messages/s without a recorded reason. |
| 0c602cc: ten packets | No assertion changed. The model is slower with 1,500-byte packets, and the same with 60,000-byte ones. |

## A second reading

Another model, which had written none of the code, read the whole scheme at cafb5a1, with both fixes. It found no further way to lose a statement.

| Question | Reason |
|---|---|
| Can a missing segment's copy be skipped? | Only if a proof covers it or a later segment exists. The log then ends before that proof, which is damage. |
| Can a power loss alone mark that loss? | The segment's name is synced first. A deleted segment has a successor, and a truncation marks its loss first. |
| Can a full disk remove a needed copy? | The removed file was free, so a higher proof than its own is durable. |
| Does a start's write-back leave a hole that passes for damage? | Records behind a hole state only true proofs, which are below it. |

It added the cases that the random test lacked, and all passed at once: a missing copy or mark, a start that is interrupted at any of its first 20 file
operations and then damaged, and switching the copies on and off between commits. One gap remains, and needs two faults: if a full disk prevents a start
from writing the mark, that start still removes the copies, so the last own batch has no proof until the next commit.
