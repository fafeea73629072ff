# Bug: init_ignores_used_numbers

Found by a model tester of the ledger.

**Symptom.** After the README's quick start, the ledger's first order had a used number and was never paid, and the Python
examples failed.

**Cause.** All three guides used the producer `payments` of one firm, and the ledger had no way to continue after numbers that
another program had used.

**Fix.** The quick start has a producer of its own. A publisher that meets used numbers asks for `ledger restore`, which now
also continues after messages of other subjects. `ledger init` does not refuse them, because a firm that has lost its database
without a backup needs `init` and then `restore`.

**Test.** `test_new_database_continues_after_the_numbers_of_another_program`; the old publisher ends in `SEQUENCE_CONFLICT`. The
tester's script passes on the fixed ledger.

**Cost.** None expected; not measured.
