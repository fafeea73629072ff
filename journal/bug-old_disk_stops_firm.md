# `old_disk_stops_firm`: one equivocation stops its firm's honest nodes (open)

Found by a model tester of the known limits.

## How it showed

An undeclared old disk closed the chain of one node. Its sibling reached `max_needed_digests`, and neither abandonment nor an
empty disk helped.

## Cause

A fingerprint is needed until every sibling has a delivered batch that depends on it (D4), and a forked chain gets no further
batch.

## Fix

None was built. Three designs were examined on paper:

- Ignoring forked or abandoned chains in the horizon is unsafe. A certificate of that chain can still appear, and its copies would
  be shown twice. The horizon must also be a function of delivered headers alone, or peers no longer attest equal snapshots.
- An opening of the forked chain cannot cover the reported tips, since they are on two branches, and either may be certified.
- A sibling's batch can carry `q` acks that list the chain as forked. Their tips bound what can still be certified. This works
  only if the fingerprints of those undelivered batches, on every branch, enter the replicated state, and a liar can report a tip
  whose batch nobody has. It needs a new kind of batch, and new formats for headers and snapshots. This is the one to try next.

## Test

The tester's script shows it.

## Cost

None.
