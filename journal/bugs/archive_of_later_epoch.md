# Bug: archive_of_later_epoch

Found by the simulator, with seed 671.

**Symptom.** A node starts with an empty disk after another node has joined. It reports that its newest index "is missing or has
other content", and suggests `--adopt-archive`. No object is missing.

**Cause.** The node starts in epoch 0, and its archiver runs before it has learned the later epochs. An index with more chains than
the committee has nodes failed validation, and counted as lost. With `--adopt-archive`, the layout then omitted such intact chunks.

**Fix.** An index with a valid MAC and an unknown chain is the error `ArchiveOfLaterEpoch`. It is neither damage nor a mismatch, so it
starts no repair and no adoption, and the archiver retries. The simulator accepts it only from a node whose epoch is outdated.

**Test.** `index_with_the_chain_of_a_later_epoch_is_not_lost`.
