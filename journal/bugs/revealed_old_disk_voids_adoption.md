# revealed_old_disk_voids_adoption

Found by a model tester of storage. The fix of [`lost_disk_accepts_stale_archive`](lost_disk_accepts_stale_archive.md) caused it.

- **Symptom.** A node started on an old disk with `--adopt-archive` and without `--restored`. It refused the archive, and asked for `--adopt-archive`.
- **Cause.** An adoption exempted only a recovery that was known at the start. A disk loss that the peers revealed made the archive provisional.
- **Fix.** An adoption exempts both.
- **Test.** `g3_adoption_applies_if_the_peers_reveal_an_old_disk` failed without the fix. The tester's script passes.
- **Cost.** None: the result is that of a start with both flags.
