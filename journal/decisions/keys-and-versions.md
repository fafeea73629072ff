# Governance keys, observers, HSMs and protocol versions

## Replacing a governance key

| Who must approve, besides a quorum | Result |
|---|---|
| The old key | A lost key is never replaced, and a thief replaces it first. |
| Nobody | A proposer can list its own key for a firm that is not watching. |
| **All nodes of the firm** | The rule that already introduces a first key, so it added no kind of change. |

A node's key still counts only for that node. `keygen governance --replace` keeps the previous file, because that key approves until the change is decided.
The committee file keeps the key with which a firm has joined, since the genesis digest covers it.

## Observers

A learner already delivers, serves and holds no retention: a test publishes more than the members' disks hold while it is stopped. Only one thing was missing.
A quorum could promote it without its firm, and a regulator would then count towards `f`. An observer is a learner for which that is invalid.

## Keys in a token

`pkcs11_cost` with SoftHSM2 2.6.1, three runs at a load average of 45, in the test profile:

| Operation | p50 | p99 |
|---|---|---|
| Sign in memory | 21 to 29 µs | 37 to 66 µs |
| Sign in the token, including the search for the key | 270 to 366 µs | 464 to 488 µs |
| Log in and unwrap a seed, once per start | 4.8 to 7.8 ms | 9.2 to 13.7 ms |

A node signs each batch and ack on its engine's thread, and a message waits for three signatures in turn. This token runs inside the process; a network HSM adds its round trip
to each, and was not measured. The seed also derives the batches' salts and the archive's MAC key, and a failed signature would be a new way for the replica to stop.
So a node's key is wrapped, and only a governance key signs inside the token. A wrapped key protects files and backups, but not the memory of a running node.

AES-CBC wraps it, because tokens differ in who chooses a GCM nonce. The public key authenticates the result.

## Protocol versions

The version is part of a change, so it rises at an epoch's boundary, which all nodes already agree on. A hello states the sender's current and highest version.

- **A quorum suffices to raise it.** Waiting for all members would let one liar block every upgrade. `committee diff` refuses instead while a member has not stated its support.
- **A node halts at the succession,** before it signs anything in that epoch. Its log ends in its own format, so the next release continues from it.
- **No version 2 exists yet.** The test's second binary is built from the same source, and differs only in the version that it declares. It checks the negotiation, going back, the
  refusal and the halt under load, but no difference of formats. The first release with one must test against the real binary of 0.2.0.
