# `retry_waits_for_other_message`: without a quorum, the retry of a confirmed message got no response

Found by a model tester of the protocol.

- **How it showed.** A node delivered another producer's message, and lost its quorum before the reports. A retry of an earlier
  message then hung, and `GetProducer` was `UNAVAILABLE`.
- **Cause.** The replica does not know which message has a producer's number, so both waited for the chain's last message (B9).
- **Fix.** After 1.5 s without reports, the store decides. It gives receipts for the confirmed prefix, and refuses nothing while an
  unconfirmed delivery has one of the numbers or the predecessor of the next free one. The stream repeats the rest after each
  confirmation. `GetProducer` asks the store after its timeout. The store has this information after a restart too.
- **Test.** `b9_retry_waits_only_for_the_confirmation_of_its_own_number` failed before.
- **Cost.** Each comparison scans the firm's unconfirmed deliveries.
- **Failed attempt.** The first version overlooked an unconfirmed delivery that was archived and deleted, and reported
  `TOO_OLD_TO_COMPARE`. The simulator found that. The store now refuses nothing until all that it has deleted is confirmed.
