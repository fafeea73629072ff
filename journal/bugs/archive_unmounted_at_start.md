# An unmounted archive was taken for a new one

Found by a model tester of the archive. A node started before its volume was mounted, or lost the mount while it ran. It wrote a
second archive into the mount point and deleted its log; afterwards a replay gave 0 of 20,000 messages.

## Cause

The layout came from the archive alone, and "not found" meant "never existed".

## Fix

The node is bound to its archive.

- An archive has an ID, in `node-N/id` and in each index. `archive-layout` in the data directory holds the ID, the URL and the
  generations, and is written before an upload allows a deletion.
- A known layout only grows. At a start, before each upload and once a minute, the last index must match it. If only the ID
  matches, the index is lost and is rebuilt. Until then the node reports no archived heights, so it deletes nothing.
- Every write reads the ID before its read-back. One unmount that covers the write thus fails either that read or the read-back.
- Without the file, as after an upgrade, the archive must cover what the log says was archived and deleted.
- An empty disk knows nothing. It accepts an empty archive provisionally, and refuses it if the recovery needs a snapshot: peers
  delete only what this node had released.
- `--adopt-archive` accepts the archive as it is, for one start.

## Rejected

- Comparing only with the log's archived heights needs no new file. But heights do not tell two archives apart, and do not give
  the end of a lost last chunk.
- Checking only before an upload misses an unmount during it. The index then lands in the mount point, and passes the next
  check.

## Test

`archive::outages::bare_mount_point_gets_no_object_and_the_log_is_kept` in the storage tests. On 7fc9b6a the floor passed
messages that only the mount point held. `new_disk_does_not_take_a_bare_mount_point_for_its_archive` failed on the first version
of the fix, which lacked the provisional state. Five tests named `*_at_any_request_changes_no_answer` start an unmount, a 404,
an empty listing, a timeout or a corrupted body at each request in turn, with seeded durations; all but the timeout fail on
7fc9b6a. With the fix, the test and the reproduction on real processes pass.

## Cost

Reasoned, not measured: five more reads and one mirrored file write per chunk. A new file and a new object. A node whose archive
is missing frees no space, so one near its budget refuses publishes sooner than with an archive that times out. An archive that
has really lost its end needs the operator.
