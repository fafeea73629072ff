# The reference load on 64 machines

Each set of machines answers questions that were written down before it started. Sets differ more than most changes gain, so compare
only within one.

## Set 3: early showing, with the relays

Questions that one machine cannot answer, because it carries neither 64 disks nor 6.4 GB/s:

1. Where does the time go at cafb5a1, beside 5fc7d67 and the limit? It has causal confirmation, early showing, overlapping commits and
   whole-batch subscriptions, and still the relays. This separates their gain from that of the new dissemination.
2. Do tail copies cost latency when each node has its own disk?
3. Does `reference-publishers.toml` still collapse?
