# Bug: scrub_skips_outlines (open)

Found by a model tester of the operator's tools.

**Symptom.** One bit flipped in an outline file on each of two nodes of four, 35 s apart. Neither reported or repaired it, and an abandoned
node's `--rejoin` then made no progress.

**Cause** (read). The scrub reads no outline file. A reader deletes a damaged one, and only a failed search for duplicates fetches outlines again.
A failed attestation is dropped, so fewer than f+1 peers attest the snapshot.

**Fix.** None was attempted, for lack of time. It needs a new trigger for the protocol's fetch of outlines, and a source for their headers.

**Test.** `tests/known_bugs/scripts/scrub_skips_outlines.py`, which is expected to fail.

**Since tokens.** An abandoned sibling no longer makes a node keep outlines, so that script finds no file and ends in its set-up. Outline files remain while a range is
reduced to shards, and are still neither scrubbed nor mirrored. A second copy of each would be the simplest fix, at about 0.5 KB per held batch.
