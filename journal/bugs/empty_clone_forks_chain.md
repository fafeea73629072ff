# `empty_clone_forks_chain`: a running node took over both rounds of its replacement

Found by a model tester of the core. The fix of [`empty_start_poisons_intact_disks`](empty_start_poisons_intact_disks.md)
caused it.

## How it showed

A replacement started on an empty directory while the original still ran. In 2 of 7 attempts, both signed an opening of one
incarnation, which is evidence. In 3, both exited.

## Cause

A node resumed any round that was one above its tip's. Once it had opened the first round, that held for the second too, under which
the replacement signs.

## Fix

One bit of an incarnation now says whether its recovery will open it, and such a round is never resumed. Comparing the random bits
of the two rounds would miss a recovery whose first own announcement is already high enough. No format changes.

## Test

`s2_running_node_halts_at_the_second_round_of_an_empty_clone`.

## Cost

An incarnation has 39 random bits instead of 40. An announcement of an earlier release has that bit at random, so half of them start
a full recovery, as all did before.
