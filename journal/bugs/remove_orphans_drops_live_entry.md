# `remove_orphans_drops_live_entry`: `--remove-orphans` removed a message that was delivered later

Found by a model tester of disk faults.

## How it showed

Only a stopped node held the certificate of an equivocator's message. The command told the operator to reverse it, and the message
was delivered when that node returned.

## Cause

An entry counted as an orphan if at most `f` nodes claimed it. One certificate suffices.

## Fix

The status lists the possible sources of a forked chain. A peer is ruled out only if it is connected, knows of the fork and
reports no more of the chain, or if it has equivocated or is abandoned. Otherwise the entry is pending, and the command names the
peers. A liar that has kept a certificate can still show it later; nobody can rule that out.

## Test

`b7_peer_may_have_more_of_a_forked_chain_until_it_reports_otherwise` passes, and fails with the mutant that rules out every peer.
The tester's script, which failed on the last release, passes on real processes.

## Cost

An absent or lying member blocks the command until it is abandoned. `MemberStatus` has a new field.
