# simulator_forgets_clock_jump

Found by simulator seed 293 at 2cd4b9d. The error was in a check, and not in the product.

- **Symptom.** "G1: node 3 retires record 139 after 158 ms, within its retention of 184 ms".
- **Cause.** The node's monotonic clock jumped by 4,786 s, as after a suspension. It began to retire segments, saved their ages, and continued after a
  restart. The check counted only the jumps of the running process.
- **Fix.** The check counts each machine's jumps since the record was created. It is also stricter: a jump before the record no longer counts, and the
  exception for a wrong wall clock and the tolerance of 2 ms are gone, because [no wall clock decides](clock_shortens_replay.md) any more.
- **Test.** The seed is in `failed-seeds.txt`. It passes, but as another run, because a change of the log's first records moved the random draws.
