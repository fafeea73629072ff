# `refused_after_unknown`: a producer reported "refused" for a message that it had sent

Found by the model testers of the clients and of recorded histories.

- **How it showed.** Two messages ended unknown. After `resume`, the repetition of the first was unknown again and stopped the
  producer. That of the second was "refused", and its first attempt was then delivered.
- **Cause.** `Window::push` reported every message that it did not queue as refused, without looking at earlier attempts. An
  unnamed producer also forgot those attempts when `resume` renamed it, so a node's refusal of a repetition was passed on.
- **Fix.** The window keeps a hash of the subject, `requires` and payload of each unknown message. A failure of equal content is
  unknown, unless a named producer has queued it under a number that no attempt can deliver.
- **Test.** `repetition_of_an_unknown_message_is_never_refused`. The property test
  `number_never_has_two_contents_and_refused_message_is_never_deliverable` ignored messages without a number, and now checks them.
- **Cost.** Reasoned: one hash in memory per unknown message, for the producer's lifetime. A new message that equals an unknown
  one and fails is also unknown, since nothing tells the two apart.
