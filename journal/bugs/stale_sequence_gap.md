# `stale_sequence_gap`: a correct number got a final `SEQUENCE_GAP`

Found by a model tester of the clients. A lagging node refused number 2 and named number 1, which had a receipt from its sibling.

The cause and the test are those of [stale_expected_sequence](stale_expected_sequence.md). A gap is now final only after the check
of D6 has passed, and is otherwise a temporary refusal. That adds no message and no wait.
