# Model checking and fuzzing

## Problem

A model of a simplified protocol says little about the code, and the real replica is a large value without `Hash`. Its
ack counters and log indexes make every order of inputs a different state. A fuzzer, in turn, never gets past a signature.

## The model

| Step | Result |
|---|---|
| Number each node's states by the hash of its `Debug` text, and run each local transition once | A new field cannot be forgotten. A shared signature cache in that text made the search infinite, and routing state made it eight times larger, so both are left out. |
| Check that at most one branch *can* be certified, not only that one is delivered | A fork shows without any proof being sent. Each proof multiplies the states by about ten. |
| Compute the liar's options per combination of all ack histories | Failed: the searches with an opening or a lost disk did not end within 10 CPU seconds. The cache key is now only the acks that one proof uses. |
| Send a recovering node its peers' replies any number of times | Failed: not finished after 100 CPU seconds and 1.7 GB. With one set of replies it takes 9 s. |

A `sometimes` property caught an idle search: the liar's own ack named its old incarnation, so B8 rejected every certificate
for its opening.

With single rules removed from the source, as in `tests/mutations`, the shortest forks were:

| Mutant | Inputs |
|---|---|
| The quorum is one smaller | 4 |
| An ack leaves before it is durable | 6 |
| The acked branch is dropped at an equivocation | 6 |
| A recovering node adopts no tips | 8 |

## The fuzzer

| Question | Rejected | Chosen |
|---|---|---|
| Signatures | `cfg(fuzzing)` in the verifier puts a bypass into the product | The input is an unsigned draft, which the target signs. |
| Whose keys | All keys for a running replica: over `f` liars may break its invariants | All keys for the decoder, and one for the replica |
| Build | `cargo fuzz` in a workspace of its own, which the lints would miss | The coverage flags on stable, and libFuzzer as a dependency only under `cfg(fuzzing)` |

Neither tool found any of the six faults that [reading the code](recovery.md) did. Those need seven nodes, several openings,
a snapshot or a clone.

## Files behind their checksums

The targets for shard files, outline files and archive objects fix each envelope's checksum, and then run a real store on the file.
Bounds that the readers index by were checked before the first run. The fuzzer still found three defects within minutes: an endless
loop if an outline file's two lists of ranges differ, a subscription that passed a gap in an archive index, and an allocation of 4 GB
for a shard's stated size.
