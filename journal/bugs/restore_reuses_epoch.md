# Bug: restore_reuses_epoch

Found by a model tester of the ledger.

**Symptom.** After a restore, a new consumer took the epoch of a paused one. Both ran, an instruction was recorded twice, and
`conflicts` accused an honest firm.

**Cause.** The epoch was a counter, which the restore rewound.

**Fix.** The epoch is random, and `conflicts` counts distinct fingerprints. A unique constraint on `instructions` was rejected,
because any violation that a liar could cause would stop every firm's consumer.

**Test.** `test_consumer_from_before_a_restore_is_fenced`; the old consumer still runs after 120 s. The tester's script passes
on the fixed ledger.

**Cost.** None expected; not measured.
