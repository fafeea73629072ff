# Bug: restore_accepts_conflicting_row

Found by a model tester of the ledger.

**Symptom.** A database accepted an order between a failover and `ledger restore`, under a published number. The restore
succeeded, and cancelling that key cancelled the earlier order. Without any restore, an equal order counted as a retry and was
not paid.

**Cause.** Nothing compared the database with the nodes, except a step that the operator had to remember, and that step compared
only numbers.

**Fix.** A publisher commits the highest number that it is about to send. At each connection it exits if a node knows a higher
one. It sends a row only once the row that it requires has a receipt, so a cancellation cannot reach another content under that
key. The outbox refuses a key that the consumer has applied. `ledger restore` moves the rows under reused numbers, and all later
ones, to free numbers, rewrites their references, and blocks the cancellation of the old keys.

An unsent row that equals the published instruction is either from the backup or a second payment. Each row therefore records
the server's start time and the schema's OID. A row of the run in which a publisher last passed its check is from the backup,
and one of the current run is new. If both or neither hold, the command asks the operator. The first version also asked about
limit changes, which stopped the script of `restore_misses_delayed_publish`; two equal limits have the effect of one, so it no
longer does.

Rejected: a nonce in each payload, because firms of different releases would decode it differently; refusing all submissions
after each database restart until a node answers, because the outbox must work while the nodes are down; moving only the
conflicting rows to the end, because a limit could then follow a cancellation that depends on it.

**Test.** `test_references_to_a_reused_number_follow_their_instruction` (the old publisher sends the cancellation),
`test_applied_key_is_not_given_to_another_instruction`, `test_equal_order_after_a_failover_is_paid` and
`test_operator_decides_an_equal_row_of_unknown_origin`. All fail on the old ledger. `test_migration.py` migrates a database of
7fc9b6a. The tester's script passes on the fixed ledger.

**Cost.** Schema version 2, one more commit per batch, and a poll interval for each dependency between the two producers.
Publishing a backlog of 2,000 orders took 0.56, 0.63 and 0.69 s, against 0.46, 0.41 and 0.52 s. With a cancellation and a limit
change after every 20th order it took 4.6, 4.8 and 5.1 s, against 1.3, 1.3 and 1.4 s. The runs alternated, on a busy machine
with four local nodes.
