# fingerprints_fill_all_disks

Found by a model tester of storage.

- **Symptom.** Tiny messages beside a silent sibling filled every disk with fingerprints.
- **Cause.** The limit counted only outline files, and the fingerprints of a segment can exceed the segment.
- **Fix.** The limit and the shares also count 32 bytes for each such message that is still in the log.
- **Test.** `digests_of_an_abandoned_sibling_stop_only_its_firm_until_it_returns`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). That firm is refused earlier.
