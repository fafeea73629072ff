# `empty_start_poisons_intact_disks`: one start without volumes stopped the committee

Found by a model tester of disk faults.

## How it showed

Two of four nodes ran for 4 s on empty directories. With their disks back, both recovered forever.

## Cause

The empty nodes had announced a recovery. An intact disk took that for a lost statement, and more than `f` nodes cannot recover at
once.

## Fix

A recovery signs no ack or batch before `q` peers have recorded its second round, and any `q-1` responders reveal that. A log that
lacks only the first round has therefore forgotten no vote of that recovery. Its node keeps acking under the announced
incarnation, and opens it with `q` acks, of which its own is one (`recovery/resumption.rs`).

The check for an old disk still applies. Acks are compared by incarnation first, so the stored announcement would have hidden lost
ones; until the opening, their counters are compared too. `--restored` still forces a full recovery.

## Test

`s2_intact_disks_resume_after_more_than_f_nodes_have_run_on_empty_ones` failed before the fix, and passes.
`s2_old_disk_is_detected_although_it_first_learns_of_an_unfinished_recovery` covers the limits. The tester's script, which failed
on the last release, passes on real processes. So does its variant in which four volumes return one at a time.

## Cost

A running node notices an empty clone at its second announcement instead of its first.

## Later checks

A review suspected that a resumption can sign a second opening, and that repeated starts on empty volumes defeat it. The opening's
record moves the node's acked tip into the new round, which ends the resumption. A second empty start cannot announce a second round,
since `q` peers do not ack. `s2_resuming_node_signs_one_opening_across_power_losses` covers both, and passed without a change.
The second opening was real beside a running clone: [`empty_clone_forks_chain`](empty_clone_forks_chain.md).
