# The time of the test command

At 5fc7d67, `scripts/test` took 32 minutes from a fresh clone on 32 cores, and 20 with warm builds. Its steps ran in series, and so did the
test binaries of `cargo test`. Most of them wait for timeouts or for a scenario's schedule, so the cores were idle. The goals are 15 and
8 minutes, with every check, and the command must still pass on 2 cores.

## Decision

`scripts/run_steps.py` runs all builds together, and then the checks of `scripts/test-steps.toml` side by side. Each check gets cores of
its own, because nodes and clients have real timeouts. A check that asks for more cores than the machine has runs alone. nextest runs the
tests of all binaries at once, the longest first.

| Option | Result |
|---|---|
| nextest alone, 16 tests at a time | 1,325 tests in 200 s, at a load average of up to 41 from other work. The longest test takes 60 s. |
| The wheel built in the Python step | 99 s on that step's four cores, because maturin's environment makes cargo compile PyO3 again. It is now a build. |
| Checks that start as soon as their own build ends | Not built. The other builds would take their cores, and all builds end within 25 s of each other. |
| `make -j`, or GNU parallel | Not built. Neither gives a job its own cores. |

## Runs on a shared machine

Disjoint cores do not protect a check from other programs, so these runs show only the order of magnitude. The dependencies were compiled.

| Load average | Builds | Rust tests | Seeds | Python | Total | Failures that the load may explain |
|---|---|---|---|---|---|---|
| 88 to 123 | 437 s | 441 s | 425 s | 476 s | 912 s | `retention.toml` with `--max-backlog` had five `OVERLOADED` refusals. Its nodes got 0.08 cores each. |
| 99 to 121, with a higher priority | 226 s | 346 s | 204 s | 327 s | 572 s | None |

The builds take about 2,700 CPU seconds and the checks 3,700, so 32 cores need at least 200 s, and 2 cores 53 minutes. The Python step is
the longest one that more cores do not shorten: the ledger's crash test waits for two minutes.

## Runs on a quiet machine

At cafb5a1, 32 cores took 417 s from a fresh clone and 220 s with warm builds. The system packages were installed.

## A restart that raced the kill

One of three runs of cafb5a1 failed in the command-line test of `settle`. Dropping a test's process sent `SIGKILL` and did not wait, so a
node that the test restarted at once could find its predecessor still alive. I first suspected the test's wait for a short phase, but in all
six failures of 60 runs under load, one to three restarted nodes never connected. The drop now waits for the exit, and 80 of 80 runs pass.
