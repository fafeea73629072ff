# producers_fill_every_disk

Found by a model tester of other systems' bug reports.

- **Symptom.** 510,000 producers of one firm gave every firm `DISK_FULL` with 80 MiB.
- **Cause.** Producers were charged to no firm.
- **Fix.** They count 192 bytes each against 3/32 of the capacity, with a reserve per chain. The sender refuses new ones there, and peers
  stop acking new ones at twice that. A higher minimum budget would have kept existing nodes from starting.
- **Test.** `d4_producers_beyond_the_disk_budget_are_refused_and_not_acked`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
  Its first version was wrong twice: it sent one batch per producer, which a node without acks stops at the window, and it expected
  height 2 for the ninth batch.
- **Cost** (reasoned, not measured). Below about 8 GiB, the budget limits producers before the default `max_producers` does.
  A sender whose peers have under half its budget can get a batch with a new producer that waits until they raise theirs.
