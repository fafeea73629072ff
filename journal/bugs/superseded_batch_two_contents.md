# `superseded_batch_two_contents`: a sibling reused the number of a batch that an opening then certified

Found by a model tester of the protocol.

- **How it showed.** All peers acked a batch, and no ack arrived. Its sender lost its disk, announced a recovery and stopped. The
  sibling certified other content under that number, and the opening later certified the first. `GetProducer` and `Publish` named
  different next numbers meanwhile.
- **Cause.** D6 ignored superseded batches, because they may never be delivered. `GetProducer` had its own rule.
- **Fix.** They count until the opening certifies or drops them. Both calls use `get_used_number`, also for a forked chain.
- **Tests.** `d6_superseded_batch_keeps_its_numbers_until_the_opening` failed before.
  `d6_superseded_batch_that_the_opening_omits_releases_its_numbers` covers progress. The simulator asserts that no node sends a number
  that it has acked on an honest sibling's chain.
- **Cost.** The producers of such a batch get `RECOVERING` until the opening. A sibling that stops after its announcement, or a lying
  one that withholds its opening, blocks them until the firm starts an honest node with that key. The last option below
  has since [removed that cost](recovering_sibling_blocks_producer.md).

| Option | Why it was not built |
|---|---|
| A timeout | The opening can come after any timeout, so the second content remains possible. |
| Admit equal content | A peer's number does not say which content it has. A lagging node could send a dropped content after another one's receipt. |
| The sibling sends a copy of the batch | It has that problem too, and must also send whatever those messages require. |
