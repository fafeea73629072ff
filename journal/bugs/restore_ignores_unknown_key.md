# Bug: restore_ignores_unknown_key

Found by a model tester of the clients.

**Symptom.** `ledger restore --unpublished` ignored an argument that was not a listed key, such as a key with the question's comma, or a
request ID. It exited with status 0, and an accepted order was never paid.

**Cause.** A row that the answer did not name counted as a repetition, and nothing checked the answer. A row that the application
added between the question and the answer was dropped in the same way.

**Fix.** No answer has a default. Each listed row needs either `--unpublished ROW` or `--repeats ROW=PUBLISHED`, and any other key is
refused.

**Test.** `test_restore_needs_one_listed_answer_for_each_row`. Three earlier tests answered with an empty list, and now name the
repeated instruction.

**Cost.** The operator must also name each repetition, so a bare `--unpublished` answers nothing.
