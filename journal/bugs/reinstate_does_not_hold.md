# `reinstate_does_not_hold`: peers deleted what a reinstated node lacked

Found by the model testers of storage and of the operator's tools.

## How it showed

Every peer still served 1,000 messages after `retention reinstate`, and deleted them later. The node got none.

## Cause

The maintainer's stable heights only rose.

## Fix

They now fall to what the peers that are not abandoned have released, and the manifest follows (`maintenance/holds.rs`). The rule
has no event, so it also covers a restored manifest.

They do not fall below the snapshot floor. A recovery skips only what is stable, so that would leave a node with a floor that
nobody may use. The base is up to eight segments ahead of the log's floor, and stable data gets no shard, so those segments stay
whole until the peer releases them.

The command returns after the first maintenance step that respects the hold, and says if unreleased messages are already deleted.

## Test

`g4_reinstated_node_holds_what_its_peers_still_have` passes, and fails with the mutant that removes the fix.
`reinstate_reports_whether_messages_are_already_deleted` covers the command. The tester's script, which failed on the last
release, passes on real processes.

## Cost

Reasoned: a healthy log fills 22/32 of the capacity, and a reinstatement makes all of it held. Publishing can therefore stop at
once, until the node has caught up. Compaction waits too while the oldest segments stay whole. `SetAbandonedResponse` has a new
field.
