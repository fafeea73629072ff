# scrub_skips_metadata

Found by a model tester of disk faults.

- **Symptom.** Both copies of the checkpoint were damaged 30 s apart, and the next start lost the replay history.
- **Cause.** Only a start read these files.
- **Fix.** Maintenance verifies the identity, the sync mark and both copies of the checkpoint, manifest, base and cursors every 10 s.
  If both copies are lost, it writes the manifest, the cursors and the checkpoint from memory.
- **Test.** `scrub_rewrites_each_metadata_file`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). At most 1 MiB/s of reads.
