# `reserved_refusal_is_delivered`: `SEQUENCE_RESERVED` was "refused" for a delivered message

Found by a model tester of the clients. Two orders ended unknown, and the application repeated the second one first. That
repetition was refused, and the order was delivered.

The cause, the fix, the test and the cost are those of [refused_after_unknown](refused_after_unknown.md).
