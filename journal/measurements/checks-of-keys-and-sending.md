# Checks of keys, seals and sending before the sync

A model that had written none of these changes read the difference from 73f6dfe4 to d7377391 for about half an hour. It looked for schedules with at most `f` faults
that lose a message, give two contents, break causal order or hang for good. It wrote directed tests only for its suspicions. The changed tests are in
[checks of changed tests](checks-of-changed-tests.md#from-73f6dfe4-to-d7377391).

It found no wrong answer and no lost message. It found two hangs, both where [retirement](../decisions/retirement.md) meets openings, which no model has.

## Findings

| Finding | Evidence | State |
|---|---|---|
| [One liar stops the whole committee at a retirement](../bugs/retired_opening_blocks_entry.md). | A test | Fixed by the checker, so that fix has had no independent check. |
| [A voter that was absent in a retirement never publishes again](../bugs/retired_opening_blocks_voter.md). | A test, and two controls | Open. `--restored` ends it. |
| Liars earn a larger share of the disk one after the other, and pin it. | Measured, below | Fixed in 20f7129e, which I only read. Liars that fill that quota still take a busy sender's larger share away. |
| Replayed certificates of a retired epoch each cost `n` look-ups and signatures, and 256 of them evict the endorsements that a node is collecting for its catch-up. | Reading | Fixed in 88fc8c1b, which I only read |
| At 1,000 nodes, a node asks 4 signers of unproven claims every 4 s. Beside 333 false claims, one turn takes 5.5 minutes. | Computed | A delay, and only if the pushed proof was missed |
| A lying sibling can put the year 9999 into a handover. Timestamps never fall, so the honest node's messages keep that one for good. | Reading | No rule and no search uses the timestamp. An opening could be required to keep its parent's. |

**The share of the disk.** [The window's design](../decisions/sender-window.md) said that this share concerned only honest senders. But `is_within_quota` granted it to every chain, and a pinned batch stayed when the share
fell. One replica of 16 had a budget of 64 MiB. Five liars each sent it 200 batches of 100 kB in turn:

| Certified batches of each later liar | Undelivered batches stored, by liar | Part of the capacity |
|---|---|---|
| None | 126, 26, 10, 10, 10 | 9.6/32 |
| The first 70 | 126, 63, 47, 42, 38 | 16.6/32 |

By computation, 21 liars of 64 reach about 20/32. That fills no disk, since publishes may use 27/32, but it leaves the history a third of its space. It also exceeds `SUPERSEDED_QUOTA`, so an honest
superseded chain then has only its share. The test had no report of held bytes, so G6's allowance may lower these figures.

## Read without a finding

- **B12.** The record of a planned stop follows every early batch in the log, and ends early sending at once. A start that finds neither it nor a later end reopens its chain. An old disk with that record behaves as it did before B12.
- **Memory under the larger window.** Bodies are on disk. Summaries, transfers and fingerprints count against `window_bytes` for acks, and twice that for storing, as before.
- **Seals.** A promise counts only in an ack of the seal's epoch, so a node that resumes before its entry breaks none. An adopted acceptance has no digest, and so forms no succession.
- **Compaction** after a change of voters assumes that at most the *old* `f` of those holders fail, also if the committee has grown.
- **Governance keys.** A firm's key and its nodes' keys share one record of approvals, so an honest firm still approves one change per attempt. A firm with a leaked key counts as faulty until the replacement.
- **Endorsements** cover one header and its ancestors, and the stored height of a certificate ends there.
- **Headers of messages.** The flag cannot collide with a count of at most 64. A size of 0, unsorted or repeated keys and trailing bytes are refused. A message without headers keeps its bytes and its
  fingerprint, and a released certificate only lacks trailing fields. A batch's header with an explicit timestamp of 0 is a second encoding of the same header.
- **Leaving a node that is behind.** The retry has the same number, content and `after`, and takes the existing path for a queue. A dependency that does not exist can then end as unknown instead of refused.
- **U1 to U4,** in `cut.rs` and `rules.rs`. The argument holds as written, including its exemptions. The first change of a released committee is such an exemption, so check that every firm has its cuts before it.

## Not read

Private messages and the key directory, look-ups and `--exec`, PKCS #11, dissemination, the rewritten tally and confirmation queue, the storage side of compaction and of `FindHeader`, the archive of a predecessor,
protocol versions in the handshake, the models, most of the producer's retry path, and the search for legacy copies. No released certificate was verified for this check, and no real process was run.

## Seeds and earlier reproductions at e0fb85a

Of 3,000 fresh seeds from 900000, two stalled: [rotating_client_prevents_takeover](../bugs/rotating_client_prevents_takeover.md) and
[moving_floor_blocks_rejoin](../bugs/moving_floor_blocks_rejoin.md). None violated a rule of safety.

111 of the 113 scripts that reproduce earlier bugs passed. `conflicts_depend_on_collation` needs two contents under one number, which tokens exclude.
`altered_archive_index` failed in its set-up, because an index now ends with delivery times. A copy that keeps that trailer passed.
