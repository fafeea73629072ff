# `rejoin_outlives_catch_up`: `--rejoin` stayed in effect on a current node

Found by a model tester of storage.

## How it showed

A node started with `--rejoin` while a peer was down. It was current for 15 s, was abandoned later, and skipped 10,015 unread
messages by itself.

## Cause

The flag had its own test of being caught up, which needed acks of `2f+1` peers.

## Fix

That test is removed. The flag ends when the node is current (C1), or with the first skip that needed it.

## Test

`g5_rejoin_ends_once_the_node_is_current_even_if_a_peer_is_down` passes, and fails with the mutant that keeps the flag. The
tester's script, which failed on the last release, passes on real processes.

## Cost

A node whose peers delete more before they reinstate it asks for `--rejoin` a second time.
