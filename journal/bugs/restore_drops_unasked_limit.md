# Bug: restore_drops_unasked_limit

Found by a model tester of the clients.

**Symptom.** The limits 900 and 100 were lost, and submitted again as further changes. The question listed only the first. The restore
dropped the second as a repetition, and an order of 800 was paid.

**Cause.** The comparison read the answer, and stored receipts behind an undecided row. So the question exempted the last limit change,
although the answer moved another one behind it.

**Fix.** The comparison does not read the answer, and stops at the first row that is not certainly published. The question lists every
equal row from there on. A limit change is exempt only if it is that first row and equals the only lost instruction.

**Test.** `test_question_lists_the_last_limit_change_after_an_undecided_one`.

**Cost.** A cancellation that is not clearly from the backup is published again without a question, which has no effect.
