# `skipped_init_procedure_fails`: the remedy for a skipped `node init` did not work

Found by a model tester of the operator's tools.

## How it showed

Two of four new nodes started without `node init`. Initialized again as documented, both still recovered forever.

## Cause

That of [`empty_start_poisons_intact_disks`](empty_start_poisons_intact_disks.md): the peers returned their announcements.

## Fix

The same. The documented procedure is unchanged.

## Test

`s2_intact_disks_resume_after_more_than_f_nodes_have_run_on_empty_ones`. The tester's script, which failed on the last release,
passes on real processes.

## Cost

The same.
