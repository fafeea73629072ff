# Power loss on one machine

## Problem

A killed process keeps its page cache, so a kill does not test a single sync. The testbed must discard unsynced writes,
without root, and the test must fail on a build that omits a sync, wherever in the code it is omitted.

## Options

| Option | Result |
|---|---|
| Wrap the store's `FileSystem` trait in a test binary | It believes a `sync_data` that does nothing, so it passes on a build whose operating-system layer has no syncs. It also is not the production binary. |
| `LD_PRELOAD` | rustix makes `pwritev` without libc, so the writes would be missed. |
| FUSE, device mapper | Needs access to `/dev/fuse` or root. |
| ptrace | Takes over the child's stop and exit events, which pauses and the process supervisor use. |
| Truncate each file to its size at the last sync | Misses overwrites, which are all writes to a recycled segment. |
| **seccomp user notifications** | The parent sees each positional write and each sync before the kernel does, and keeps an undo log. It needs one file with `unsafe` calls, in the testbed. |

Only the last was built. The same hook delays syncs for `slow_disk`.

A filter belongs to a thread and is inherited. So a short-lived thread installs it and spawns the node, and the
notification descriptor never has to be passed between processes. Directory operations are not intercepted: a directory
sync opens all entries, and a power loss restores exactly those.

## Result

`scenarios/power-loss.toml`, one run each, debug builds:

| Build | Certified | Violations |
|---|---|---|
| Unchanged | 34,000 of 34,000 | 0 |
| `OsFileSystem` makes no sync | 3,833 | 26 (P1, P5) |
| The segment writer skips its sync | 3,796 | 52 (P1, P5) |

The emulator discards everything unsynced. Losses that keep a subset of blocks are left to the simulator.
