# Headers, times and look-ups

A message had no header and no time. Finding one by its producer's number took a scan of the history, because an index lists only the
runs of the node's own firm. `subscribe --consumer | kcat -P` skipped 1,000 messages while its broker was down.

Options without a figure were reasoned about, not built.

## Headers

The count of requirements is at most 64, so its top bit announces headers. A message without any keeps its bytes and its fingerprint, and no
released message can appear to have one. Sorted unique keys and a nonzero size make the encoding unique.

| Question | Chosen | Rejected |
|---|---|---|
| The mark of a private message | A reserved key, which the public constructors refuse | A flag: one more field in the schema, the certificate and every client |
| The size limit | Headers count toward `max_payload_bytes` | A higher `MAX_METADATA_BYTES`: a released committee with the smallest `max_batch_bytes` would become invalid |
| Binary certificates | A tag and the headers, only if there are any | `deserialize_trailer`, which was tried: it ignores errors, so a certificate with appended bytes verified, and the mutation test failed |

## Two times

The header's `producer_expiry_unix_ms` is no usable time: it trails by 20 minutes and moves only for unnamed producers. So a header has
`timestamp_unix_ms`, 6 bytes per batch. B3 refuses one below the parent's or beyond the year 9999. A clock that was ahead therefore holds its chain's
timestamps until real time has caught up. A cap from the peers' clocks would let `f` liars and one stale peer hold an honest node's timestamps back.

`--since` must not use that claim. Each delivery record has the node's own clock instead, again 6 bytes per batch, and indexes and chunks repeat it.
A file of (time, cursor) samples would need 180 MB a week at one per second with 64 chains, would be coarse, and would not outlive the disk.
A summary keeps its segment's latest time, so a clock that steps back hides nothing in the log. The archive is bisected, which assumes that it did not.

The 6 bytes changed one of 16 seeds of `starved_node_stays_current_once_its_queue_has_drained`: its worst second went from 264 to 270 ms, against a
limit of 266, and the test failed. The other 15 had the same worst second and mean, from 238 to 273 ms. An unrelated change of the window then gave that seed
253 ms. The test is unchanged, and its limit lies inside its own distribution.

## Finding a number

| Option | Why not |
|---|---|
| Index every firm's runs as the own firm's are | A keyed hash and a tree insertion per run on the log thread. A look-up still loads a whole index, which is up to 30 MB |
| A resident Bloom filter per segment | Memory grows with the log, and a hit still loads the index |
| One tree for the whole log | Random writes, and a second thing to recover and to delete from |
| **Sorted pages at the end of each index file** | Chosen. Maintenance writes them with the index, and they share its deletion and its scrub |

The tables cover runs, deliveries and record offsets, so neither a message nor a certificate loads an index. Only the first row of each page is cached, in 16 MiB.
Segments are probed in the order of a binary search, which a lower number of the producer steers. The active segment is scanned, at 12 bytes per run.
Without tables, as in released or damaged files, the index answers. The first version took another chain's row for a chain that was absent
from the segment, and so returned a cursor that skipped messages. The comparison with a model of the deliveries found that.

`examples/lookup_latency.rs` in the client crate: four nodes and the client on 4 shared cores at a load average of 45 to 50, tmpfs, 16-byte payloads,
TLS. One run of 1,000 random look-ups each, as p50 / p99 in ms. Cold disks and the archive were not timed.

| Log | Asked node | Message by number | By ID | Certificate by number | Missing number |
|---|---|---|---|---|---|
| 10 million messages of one producer | Of another firm | 0.7 / 2.3 | 0.7 / 2.6 | 1.5 / 4.6 | 4.6 / 11 |
| | The sender | 0.5 / 3.1 | 0.4 / 2.0 | 1.3 / 7.0 | 5.1 / 14 |
| 8.3 million of 832,000 producers, interleaved | Of another firm | 0.7 / 6.4 | 0.5 / 0.9 | 1.9 / 8.9 | 8.7 / 22 |
| | The sender | 0.6 / 2.0 | 0.6 / 6.7 | 1.8 / 8.6 | 8.2 / 20 |

The second fill was stopped after 390 s. The slowest look-up that found its message took 23 ms. A missing number is asked twice, the second time on a new connection.
The whole command `message get` took 70 to 100 ms, with its start and handshake.

### Cost

The worst case is one run per message. With 1.8 million such messages of 2,000 producers, in one run each, side by side at a load average of 82:

| CPU seconds | 73f6dfe4 | 7f8a6add, which has other changes too |
|---|---|---|
| A receiver | 13.6 to 14.6 | 13.9 to 14.9 |
| Its maintenance | 1.5 to 2.8 | 2.2 to 2.5 |
| The sender | 50.2 | 56.4 |
| Its maintenance | 9.8 | 15.4 |
| Index files, in MB | 52 | 80 |

In the fill of 8.3 million, the sender's maintenance took 276 s and a receiver's 16 to 19 s. It is high without the tables too. The probable cause is that one index
of the own firm's runs exceeds the whole cache, so that the scrub loads it again and again. The sender's difference was not profiled.

A profile confirmed the reloads. After 1.1 million runs, an idle sender's maintenance took 21.9 s of CPU in 40 s, and a receiver's 0.8 to 1.0 s (release build, one run, load average 80 to 130).
The scrub's two scans read different segments, so each evicts the other's index once a second. Over 80% of the time went to hashing the own firm's runs and to their tree, which only the search for a retried
message reads. A loaded index now builds that tree on the first such search. The reload itself remains, as at a receiver.

On the same directory, in two alternating runs of 25 s with debug builds, the idle sender's maintenance went from 12.6 and 8.1 s to 1.2 s in both. A receiver's takes 0.9 to 1.2 s.
The fill of 8.3 million was not repeated.

### The archive

A chunk's producer filter covers the own firm only, and adding all firms would saturate it for retries. So another firm's number is found by the same steered search, which
reads few indexes for a busy producer and all of them at worst. A named producer's undelivered number reads none, and a cancelled call ends the search.

## `--exec`

A pipe reports only that its reader has taken a line. An exit status is the one acknowledgement that every program has, so each group starts a process. A group waits 10 ms for
more lines, and ends at 8 MiB. A replay of a million lines took 2.3 and 2.7 s through `cat`, against 1.3 and 1.6 s to `/dev/null`.
