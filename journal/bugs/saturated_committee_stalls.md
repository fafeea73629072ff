# A large committee on saturated machines does not recover

Open, and without a test: it needs separate machines. Seen once, at c6bae398, on [400 machines of one core](../measurements/large-runs.md#400-machines-of-one-core).

With two nodes per firm and 5,000 messages a second, 38,198 of 273,378 messages were certified in 110 s. After a third of the nodes were killed, no node was current again,
so no chain was taken over. No subscriber received a wrong message.

To repeat it, run `scenarios/scale-1000.toml` with 400 nodes, 200 firms and 400 publishers, the kills below node 400, and the default intervals. That entry has the
diagnosis and the proposed changes.
