# Each sync has a test of its own

## Problem

Twelve of the store's syncs could be removed without failing 100 simulator seeds. Most are followed by
another sync a few operations later, and a random power loss seldom falls in between. The script did not
mutate the system calls themselves, the archive directory or a consumer's output file at all, and it had
never finished a run.

## Options

| Option | Outcome |
|---|---|
| More seeds | Not tried. A sync that only frees space fails no check of the simulator. |
| A list of syncs that are excused as redundant | The earlier state, with five entries. Nothing checked the arguments. |
| State what each sync is for, and test that | Chosen. The tests take under a second together. |

## The twelve

| Sync in | Without it |
|---|---|
| `finish_segment` (directory) | An index file outlives the rename of the next segment, and recovery reports a disk loss. |
| `remove_files` | The loss marker reappears, and the node recovers a second time. |
| `replace_copy` | An outdated checkpoint copy reappears. |
| `start_scan` | A repaired header is damaged again. |
| `delete_records` | Commits go to a spare that could reappear as a deleted segment. |
| `remove_spare`, `delete_stable_shards`, `prepare_directory` | Files reappear whose space the log may have used. The next start or step removes them. |
| `fill_spare` | A commit pays for the spare's allocation. |
| `recover_directory` | A start acts on entries that a power loss could revert. No loss is known to follow, and none is proven impossible, so the test pins the order. |
| `truncate_log` | Nothing, so it is removed: recovery syncs that segment before the first commit. |
| `recycle_segment` | Nothing, so it is removed. The spare now joins the pool after the sync of `delete_records`. |

The last one and `delete_records` had each hidden the other. Deleting the call alone would have been
wrong: if removing the index file had met a full disk, the spare would have stayed in the pool unsynced.

The system calls are tested with a seccomp filter that makes `fsync` and `fdatasync` fail on one thread.

## The script

It used to run 500 seeds and then both test suites for each mutant. It now runs the rule's own tests first
and stops at the first failure. Instead of everything without a mutant, it repeats only that failing test.
All 57 mutants, 28 of them syncs, fail a test before the simulator's turn. That took 113 s including the
rebuild of the copy, with 4 jobs on an oversubscribed machine.

The repetition matters: it showed that two of the new tests failed without any mutant. Running a whole
suite in alphabetical order also misleads: a B4 mutant first failed an unrelated test of decoding.
