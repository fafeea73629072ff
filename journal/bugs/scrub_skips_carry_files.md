# scrub_skips_carry_files

Found by a model tester of disk faults.

- **Symptom.** A bit of one message flipped on each peer in turn, unreported, until no file had the message.
- **Cause.** The scrub started after the retired segments.
- **Fix.** Each pass also reads the retired segments and the deliveries that the manifest keeps.
- **Test.** `scrub_repairs_a_batch_in_a_carry_file`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). A slightly longer pass.
