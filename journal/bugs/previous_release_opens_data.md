# previous_release_opens_data

Found by a model tester of the operator's tools.

- **Symptom.** 4ccb195 opened newer data, reported ready, and failed reads.
- **Cause.** New record types had left the format version at 1.
- **Fix.** The version is 2, and files of version 1 are still read. A start rewrites `identity` before anything else.
- **Test.** `directory_of_version_1_opens_and_gets_version_2`.
  Seen failing with the fix disabled. The tester's script failed at 7fc9b6a and passed afterwards.
- **Cost** (reasoned, not measured). No downgrade. The first start needs space for one small file.
