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

## Results

| Crash | Batches per branch | Proofs | The liar also | States | In `scripts/test` |
|---|---|---|---|---|---|
| Power loss | 1 | 1 | | 27,000 | Yes |
| None | 1 | 0 | Announces an incarnation, and sends one opening on any parent | 45,000 | Yes |
| Power loss | 1 | 2 | | 258,000 | No |
| Power loss | 2 | 0 | | 578,000 | No |
| Empty disk | 1 | 0 | Reports an empty tip to the recovering node | 368,000 | No |

None of these searches found a fork.

The script builds `crates/rivenhall-fuzz` with libFuzzer on stable Rust, with overflow checks. The seeds are the frames, records
and files of a recorded run of seven nodes with a disk loss.

| Target | Input | Further check | Inputs in 600 s on one core |
|---|---|---|---|
| `peer_frame` | A peer frame of any kind | It can be forwarded | 28 million |
| `signed_frame` | The same, hashed and signed after the mutation | It can be forwarded | 12 million |
| `compact_acks` | The compact acks of one connection | They pass through another connection unchanged | 25 million |
| `datagrams` | The decrypted datagrams of one connection | A packet's encoding is stable, and its frames can be forwarded | 2.7 million |
| `rebuild` | Shards of one range, at 7 nodes | No right shard is accused, and enough right ones always rebuild the range | 0.05 million |
| `replica` | A sequence of frames that one liar signs, to an active or recovering node with a store | The node does not halt, and restarts at the same heights | 0.2 million |
| `log_record` | A record, behind its checksum | Its encoding is stable | 49 million |
| `checkpoint` | A checkpoint, behind its checksum | Its encoding is stable | 24 million |
| `store_file` | New content for one file of a store, such as a segment | Only original batches are served | 0.7 million |
| `shard_file` | A shard file with a valid envelope, which a store opens, scrubs and serves | | 0.3 million |
| `outline_file` | The same for an outline file or `base`, from which the store attests a snapshot | | 0.3 million |
| `archive_object` | The same for an archive's index, patch or owner, read for subscriptions, certificates and retries | | 0.09 million |
| `cursor` | A cursor, also with a valid checksum; an ID, name, requirement or pattern | A cursor names only members | 34 million |
| `certificate` | A binary message certificate | It certifies no other content | 26 million |
| `certificate_json` | The same as JSON | It certifies no other content | 32 million |
| `evidence_json` | Exported evidence | It accuses no other node | 37 million |

No input failed, also in a second run of 600 s per target after shards had lost their paths.
Inputs have at most 32 KiB. Segment indexes and the manifest are fuzzed only in front of their checksums.
An archive's parts are not fuzzed; their BLAKE3 hash is verified before they are decompressed.

## Ten surviving mutants

A full run left ten mutants without a verdict, because a survivor runs every detector on one thread. Each mutant now has a timeout of 10 minutes.
One mutant did not compile, so the test command now checks the mutated copy, which took 36 s on a busy machine.

| Mutant | Why it survived | Outcome |
|---|---|---|
| D1 gap accepted | Redundant. Under O2, no sibling has an acked number of a producer that this node owns, so the earlier check finds every gap. | The clause is deleted, and the mutant removes the earlier check. |
| M8 opening of a revoked key counts | It mattered only for reports of a later epoch than the header's, which were valid. | Those are now invalid, and the clause is gone ([retirement](retirement.md)). |
| S2 retry compared with an incomplete log; B9 comparison waits for other messages; G3 heights of an earlier archive allow deletion | No test | One new test each |
| G4 upgrade forgets an ended abandonment | The test built its old checkpoint as a prefix of a new one, which has since got a marker. | It removes the marker. |
| G1 lagging node ignores what all have released; G1 saved release of a peer ignored | A later mechanism fetched the release from peers, which hid both. | The tests drop forwarded releases. |
| G1 unread shard file, D4 unread outline file | A detector selects storage tests by the rule's name, which did not match. | One test and one mutant are renamed. |
