# Private messages

Every firm could read every trade, and `grep` found it in any node's log. The goal was at most 3 µs more for 2 KB and three readers, at the sender and at each
reader, and nothing at a node. [The manual](../../docs/usage/privacy.md) has the result. Only the figures below were measured; the other options were decided by argument.

## The envelope

| Question | Chosen | Rejected, and why |
|---|---|---|
| What marks a message | A reserved header | A magic prefix: a released or ordinary payload could have it. A subject prefix: it would change every filter. |
| Public-key work | Once per session key | Per message: 480 µs at the sender and 860 µs at a reader, 300 times the goal. |
| Where the wraps are | In every envelope | In a session's first message: a reader that starts at a cursor, or after a deletion, would lack them. |
| A bad wrap for one reader | The wraps' randomness derives from the session key, and each reader recomputes all | A commitment alone gives equal plaintexts or none, so one counterparty settles and the other cannot. |
| A false public key for one reader | Each signed key is in the envelope, 104 bytes | A reference to the directory: the verdict would depend on what a reader's node has at that moment. |
| Which governance keys count | Those of an epoch that the header names, and nodes refuse a later one (E3) | The reader's latest: a liar and a joining firm could get a message rejected today and accepted in tomorrow's replay. |
| Disclosure | A key per message, with its hash in the envelope | The session key opens ten minutes of trades. Without the hash, AES-GCM lets a sender craft one ciphertext for two keys, and show the auditor the other plaintext. |
| Libraries | `hpke` for wraps, `aws-lc-rs` for AES-GCM, HKDF and SHA-256 | The HPKE of rustls does not accept its randomness. BLAKE3 is absent from the standard libraries of gRPC clients. |

A disclosure cannot show that the readers accepted the message: that takes the session key, or a zero-knowledge proof.

The first version let every firm verify the readers' signatures, at 47 µs each. A liar could then have spent 3 ms of every subscriber's time with each message of
17 KB, also of programs that use no private message. Now only a listed firm with keys does any public-key operation. That one is still exposed: about 0.2 ms for
each 190 bytes of a new session. A budget per firm would need to reorder or skip messages, so there is none.

## What a program without a plaintext gets

An empty payload looked harmless, until the ledger example showed that it is a valid cancellation. An earlier library would return the envelope, which is invalid,
so a liar could have split firms by their library version. `None` would crash released programs. So a profile without `encryption_keys`, as every released one is, still
gets the envelope. With keys, only readers get the plaintext, so the examples ignore private messages: otherwise a private order is a way to equivocate.

## The directory

| Option | Result |
|---|---|
| A key is a message | Retention deletes it, so it needs state and snapshots anyway. Nothing shows a sender that a node has omitted a later one. |
| A key is part of the committee | A rotation needs a quorum's approval. |
| Signed by a node key | One leaked node redirects its firm's trades. The governance key signs instead. |
| Periodic signed digests | They leave a window for a rollback, need clocks, and cost an idle cluster signatures. |
| **A record in each log, and a quorum read with the sender's nonce** | One round trip per client every 10 s while it publishes. A cluster without keys sends nothing. |

An attestation lists only the versions above those of the query. A digest of the whole directory would be smaller, but a firm that rotates constantly would
keep any quorum from signing the same one. Nodes poll a file for their firm's key, so `keygen encryption` stays offline, and needs no call or permission.

An independent test found that the first signature named no cluster, so a firm with one HSM key for testing and production had its test key accepted in production.
The signature now covers the genesis digest, which means that a key can be generated only after the ceremony.

The simulator publishes no keys. `tests/protocol/key_directory.rs` covers E1 to E3.

## Retries

Deterministic encryption would make a retry's bytes equal, but not after a rotation. So after a conflict the producer decrypts the original, and if the content is equal,
sends the original's bytes. The node then answers as for any duplicate, so no second path creates receipts.

The same test found that a retry was refused once a reader had left or its key was revoked, although the message was certified. A named producer now looks for
the original before it refuses a reader.

With one `GetMessage` per message, 64 at a time, a retry took 280 to 460 µs per message. Returning the producer's later messages of the same batch
brought that to 25 to 44 µs. The two runs had different loads, so compare them with their public column.

## Measurements

`envelope_cost`, on one core of an AMD EPYC with VAES, at a load average of 52 on 32 cores. The range of three runs, in µs:

| Bytes | Encrypt | Decrypt |
|---|---|---|
| 100 | 1.01 to 1.07 | 1.16 to 1.29 |
| 2,048 | 1.84 to 1.86 | 1.70 to 1.74 |
| 30,000 | 8.0 to 8.7 | 7.9 to 8.4 |
| 1,000,000 | 190 to 222 | 133 to 167 |

`benchmarks/privacy.py`: four nodes and the client on 4 cores, without LTO, at a load average of about 75. Public and private alternate, and each cell is the median of three runs,
in µs per message, public / private. The noise is a few µs at 2 KB, as the command line's reader shows.

| Payload | Interface | Sender CPU | Reader CPU | Node CPU | Time of a retry |
|---|---|---|---|---|---|
| 100 B | Rust | 1.5 / 5.5 | 0.8 / 3.5 | 1.9 / 7.0 | 2.5 / 28.0 |
| 100 B | Python | 10.3 / 17.7 | 1.9 / 4.7 | 5.5 / 10.8 | 13.1 / 25.2 |
| 100 B | Command line | 2.9 / 6.9 | 2.3 / 6.6 | 1.7 / 7.0 | 3.6 / 26.9 |
| 2,048 B | Rust | 4.0 / 8.7 | 4.0 / 7.7 | 10.0 / 13.6 | 10.8 / 43.7 |
| 2,048 B | Python | 9.3 / 15.3 | 4.5 / 7.8 | 8.5 / 15.4 | 11.9 / 35.9 |
| 2,048 B | Command line | 7.7 / 14.5 | 15.3 / 12.7 | 12.5 / 17.7 | 10.4 / 27.6 |
| 500,000 B | Rust | 533.3 / 633.3 | 900.0 / 966.7 | 2,333.3 / 2,700.0 | 1,647.7 / 4,146.4 |
| 500,000 B | Python | 633.3 / 900.0 | 533.3 / 700.0 | 2,316.7 / 1,983.3 | 1,336.5 / 2,557.8 |
| 500,000 B | Command line | 966.7 / 1,466.7 | 1,166.7 / 1,333.3 | 1,725.0 / 2,450.0 | 1,428.8 / 4,372.3 |

**The cryptography meets the goal, and the whole client misses it:** 4.7 µs more at a Rust sender, and 3.7 µs at a reader. A node takes 4 to 7 µs more, although it only
parses one header. A message of 2 KB grows by 42%, which is hashed, synced and sent through TLS like any payload. A profile of the clients is flat: AES-GCM with TLS
takes 10%, copies 8 to 17%, the sender's `malloc` and `free` 11%, and the kernel over 25%. What stands in the way is the 862 bytes. One ephemeral key for all wraps would save 96
of them, but is not RFC 9180. The rest are the price of an envelope that each reader can judge by itself.

The run before the change of retries, once at half the scale, at a load average of 50 to 175:

| Payload | Interface | Sender CPU | Reader CPU | Node CPU | Time of a retry |
|---|---|---|---|---|---|
| 100 B | Rust | 2.1 / 5.8 | 1.1 / 3.7 | 1.5 / 6.1 | 2.8 / 388.1 |
| 100 B | Python | 8.2 / 14.9 | 2.2 / 3.8 | 3.7 / 8.9 | 18.7 / 359.0 |
| 100 B | Command line | 3.0 / 7.4 | 2.9 / 7.3 | 1.5 / 9.1 | 4.2 / 358.7 |
| 2,048 B | Rust | 5.7 / 9.7 | 5.3 / 12.0 | 7.6 / 20.4 | 15.1 / 460.0 |
| 2,048 B | Python | 9.7 / 14.7 | 4.7 / 7.0 | 12.2 / 19.6 | 14.3 / 320.4 |
| 2,048 B | Command line | 9.3 / 14.3 | 10.0 / 16.0 | 11.8 / 19.6 | 14.3 / 277.9 |
| 500,000 B | Rust | 733.3 / 933.3 | 1,066.7 / 1,466.7 | 1,533.3 / 1,566.7 | 2,249.7 / 5,658.9 |
| 500,000 B | Python | 800.0 / 800.0 | 800.0 / 666.7 | 2,133.3 / 2,083.3 | 1,935.7 / 5,382.1 |
| 500,000 B | Command line | 1,266.7 / 1,466.7 | 1,266.7 / 1,866.7 | 1,500.0 / 1,466.7 | 2,188.3 / 3,883.3 |
