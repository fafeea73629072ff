# Bug: connection_flood

Found by a model tester of the clients.

**Symptom.** One client's idle connections locked out every other client, and the operator's `status`.

**Cause.** The limit of 4,096 connections had no share per client.

**Fix.** A client may hold seven connections for each that it leaves free. Clients that leak one after another get 3,584, 448, 56,
7 and 1, so it takes five names to fill a node.

**Rejected.** The half that other quotas give does not fit the 3,000 connections of `scenarios/reference-clients.toml`. Evicting
the largest holder's connections would let a flood displace a working application.

**Test.** `one_client_leaves_an_eighth_of_the_connections` failed before. The script passes.

**Cost.** One client name has 3,584 connections instead of 4,096.
