# A silent archive stopped deliveries

Found by a model tester of the archive. A partitioned node returned with a copy of an archived message, and the archiving node
delivered nothing for 179 s.

## Cause

The search for copies read the archive, and the replica asks its peers for outlines only after a search has failed. It then
repeated the search before their answer was stored, and waited again.

## Fix

Each attempt searches locally first. A search that needs the archive gets 2 s, and then counts as failed while it continues in
the background. Later attempts take whichever comes first, the peers' outlines or that result. Cancelling it instead would make
a slow archive useless when no peer has the outlines.

## Test

`engine::queries::tests::blocked_task_delays_no_caller_runs_once_and_keeps_its_result` in the node covers the new mechanism
only, so it has no counterpart on 7fc9b6a. The failure before the fix is the tester's run of the reproduction. With the fix, the
test and the reproduction on real processes pass.

## Cost

Deliveries pause for about 3 s instead. A search that takes over 2 s also fetches outlines from peers. Installing a snapshot,
attesting one and answering a peer's fetch still wait for the archive if they need it.
